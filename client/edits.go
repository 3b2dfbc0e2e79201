package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/stetsync/stet/internal/edits"
	"github.com/stetsync/stet/internal/protocol"
)

// The calls in this file are the service's. They need a connection but no open manuscript, and their positions count the code
// points of what the service has saved. A refusal is a *FileError.

// An Edit is one small change. Replace, Append, Accept and Reject make one.
type Edit struct{ edit edits.Edit }

// Replace changes a quote, provided that it occurs exactly once with the words before and after it. Give 32 characters of each.
// With no quote it inserts between those.
func Replace(prefix, quote, suffix, with string) Edit {
	return Edit{edits.Edit{Prefix: prefix, Quote: quote, Suffix: suffix, Replace: &with}}
}

// Append adds a chunk to a suggestion that the same author has made with Replace, and that inserts so many characters so far.
func Append(suggestion string, offset int, chunk string) Edit {
	return Edit{edits.Edit{Suggestion: suggestion, Offset: &offset, Append: chunk}}
}

// Accept settles a suggestion.
func Accept(suggestion string) Edit {
	return Edit{edits.Edit{Suggestion: suggestion, Verdict: "accept"}}
}

// Reject settles a suggestion.
func Reject(suggestion string) Edit {
	return Edit{edits.Edit{Suggestion: suggestion, Verdict: "reject"}}
}

// EditOptions say how edits are made.
type EditOptions struct {
	// Suggest makes each Replace a tracked change. It is off because somebody then has to settle each. Set it for changes that
	// are not the writer's own word. See journal/small-edits.md.
	Suggest bool
}

// An EditResult says what became of one edit.
type EditResult struct {
	Status     string // applied, not_found, ambiguous, overlaps or unsupported
	Suggestion string // the ID of one that it has made
}

// Edited is the answer to Edit.
type Edited struct {
	Revision uint64 // has the edits
	Results  []EditResult

	Written
}

// Edit makes up to 64 edits together. One that does not fit the present text is skipped. Repeating this is safe for an hour.
func (l *Laptop) Edit(ctx context.Context, name string, list []Edit, o EditOptions) (answer Edited, _ error) {
	all := make([]edits.Edit, len(list))
	for i, e := range list {
		all[i] = e.edit
	}
	header, err := l.callJSON(ctx, http.MethodPost, pathOf(name, "/edits"), map[string]any{"suggest": o.Suggest, "edits": all}, &answer)
	answer.Revision, _ = strconv.ParseUint(header.Get("Stet-Revision"), 10, 64)
	answer.Written = writtenBy(header)
	return answer, err
}

// A Suggestion is a tracked change that is open.
type Suggestion struct {
	ID, Author, Time  string
	At                int
	Inserted, Deleted string
}

// Suggestions lists them in order.
func (l *Laptop) Suggestions(ctx context.Context, name string) ([]Suggestion, error) {
	var answer struct{ Suggestions []Suggestion }
	_, err := l.callJSON(ctx, http.MethodGet, pathOf(name, "/suggestions"), nil, &answer)
	return answer.Suggestions, err
}

// A Section reaches from a heading to the next that is not below it.
type Section struct {
	Title           string
	Level, From, To int
}

// Outline lists them in order.
func (l *Laptop) Outline(ctx context.Context, name string) ([]Section, error) {
	var answer struct{ Sections []Section }
	_, err := l.callJSON(ctx, http.MethodGet, pathOf(name, "/outline"), nil, &answer)
	return answer.Sections, err
}

// ReadOptions choose what Read returns. With none, that is the whole text.
type ReadOptions struct {
	Section  string // the title of its heading
	From, To int    // or else the blocks that have any of this range; a To of 0 is the end

	At time.Time // or else the whole text as it read then, if the service keeps history
}

// Read is Fetch for a part of a manuscript, or an earlier text. That has no Version, so it cannot be imported over the whole by mistake.
func (l *Laptop) Read(ctx context.Context, name, format string, o ReadOptions) (File, error) {
	query := url.Values{}
	if o.Section != "" {
		query.Set("section", o.Section)
	}
	if !o.At.IsZero() {
		query.Set("at", o.At.Format(time.RFC3339))
	}
	if o.From != 0 {
		query.Set("from", strconv.Itoa(o.From))
	}
	if o.To != 0 {
		query.Set("to", strconv.Itoa(o.To))
	}
	return l.fetch(ctx, name, File{Format: format}, query)
}

// RevertOptions say how Revert goes about it.
type RevertOptions struct {
	DryRun bool `json:"dry_run"` // only say what would be done
}

// Reverted says what a revert did.
type Reverted struct {
	Inserted, Deleted, Formatted int // characters

	Before  int                             // a version from just before
	Skipped []struct{ Near, Thread string } // the places that were left, since they have been worked on, and the threads that stay as an import left them

	Written
}

// Revert takes back the import or restore that followed a version, and keeps all later work. Repeating this is safe.
func (l *Laptop) Revert(ctx context.Context, name string, version int, o RevertOptions) (answer Reverted, _ error) {
	header, err := l.callJSON(ctx, http.MethodPost, pathOf(name, "/versions/"+strconv.Itoa(version)+"/revert"), o, &answer)
	answer.Written = writtenBy(header)
	return answer, err
}

// A Change says that a manuscript has reached a revision. Ignore it if you have had one as high.
type Change struct {
	Manuscript string
	Revision   uint64
	Changed    time.Time
	Deleted    bool
}

// Changes is a page of the feed.
type Changes struct {
	Changes []Change
	Cursor  string // for the next call
	HasMore bool   `json:"has_more"`
}

// Changes lists the manuscripts that have changed since a cursor, or all if that is empty. It may lack the last 40 seconds.
// After a restore the cursor gets the status 410: start again with none, and forget the revisions.
func (l *Laptop) Changes(ctx context.Context, cursor string) (page Changes, _ error) {
	_, err := l.callJSON(ctx, http.MethodGet, "changes?"+url.Values{"cursor": {cursor}}.Encode(), nil, &page)
	return page, err
}

func pathOf(name, rest string) string { return "manuscripts/" + protocol.NameInPath(name) + rest }

// callJSON sends no body if that is nil.
func (l *Laptop) callJSON(ctx context.Context, method, path string, body, answer any) (http.Header, error) {
	var sent []byte
	if body != nil {
		sent, _ = json.Marshal(body)
	}
	data, header, err := l.callAPI(ctx, method, path, sent, http.Header{})
	if err == nil {
		err = json.Unmarshal(data, answer)
	}
	return header, err
}
