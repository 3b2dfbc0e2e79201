package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/unanswered"
)

// A File is a manuscript as it is exported or imported.
type File struct {
	Format string // docx, markdown, html, prosemirror or delta
	Data   []byte

	// Version is the one that the file started from, or "*" for the text as it is now. If it is empty, Data has to say.
	Version string

	Lost []string // what an export could not keep
}

// ImportOptions say how a file's changes are made.
type ImportOptions struct {
	// Suggest makes them tracked changes, so that a writer can review them and no conflict is refused. It is off because
	// somebody then has to settle each. Set it for a file that is not the writer's own word. See journal/suggested-imports.md.
	Suggest bool

	// Force lets through a file that is empty, would delete most of the text, or names no version. It is off because a file
	// that was cut short would delete text. Set it when you mean that. See journal/imports-and-files.md.
	Force bool
}

// Imported says what an import did, or suggested.
type Imported struct {
	Inserted, Deleted, Formatted int // characters

	Merged  bool     // others had changed the manuscript since the file's version
	Version string   // the File's, for importing it after further changes
	Lost    []string // what could not be kept or suggested; show it to somebody

	Written
}

// A FileError is the service's refusal of an import, an export, a copy or a list.
type FileError struct {
	Status  int    // of HTTP
	Message string `json:"error"`
	Code    string // docs/openapi.yaml lists these
	Base    string // the Version with which an import would go ahead, if there is one
}

func (e *FileError) Error() string {
	return fmt.Sprintf("the service answered %d: %s", e.Status, e.Message)
}

// Export fetches a manuscript as a file that can be edited and imported again. It has what the service has saved.
func (l *Laptop) Export(ctx context.Context, name, format string) (File, error) {
	return l.fetch(ctx, name, File{Format: format}, url.Values{"with_version": {"true"}})
}

// ErrUnchanged is Fetch's answer if the caller's copy is current.
var ErrUnchanged = errors.New("the manuscript has not changed")

// Fetch is Export for a program that only reads, such as a search index. It stores no version, and also has the format "text".
// Known is the Version of an earlier Fetch in the same format, or empty.
func (l *Laptop) Fetch(ctx context.Context, name, format, known string) (File, error) {
	return l.fetch(ctx, name, File{Format: format, Version: known}, url.Values{})
}

func (l *Laptop) fetch(ctx context.Context, name string, known File, query url.Values) (File, error) {
	data, header, err := l.callContent(ctx, http.MethodGet, name, known, query)
	version := strings.Trim(strings.TrimPrefix(header.Get("ETag"), "W/"), `"`)
	return File{known.Format, data, version, header.Values("Stet-Lost")}, err
}

// Import has the service make a file's changes in a manuscript, or suggest them. It need not be open. Repeating this is safe.
func (l *Laptop) Import(ctx context.Context, name string, file File, o ImportOptions) (result Imported, err error) {
	query := url.Values{"with_version": {"true"}, "suggest": {strconv.FormatBool(o.Suggest)}, "force": {strconv.FormatBool(o.Force)}}
	answer, header, err := l.callContent(ctx, http.MethodPut, name, file, query)
	if result.Written = writtenBy(header); err == nil {
		err = json.Unmarshal(answer, &result)
	}
	return result, err
}

func (l *Laptop) callContent(ctx context.Context, method, name string, file File, query url.Values) ([]byte, http.Header, error) {
	header := http.Header{}
	if method == http.MethodGet && file.Version != "" {
		header.Set("If-None-Match", `"`+file.Version+`"`)
	} else if file.Version == "*" {
		header.Set("If-Match", "*")
	} else if file.Version != "" {
		header.Set("If-Match", `"`+file.Version+`"`)
	}
	query.Set("format", file.Format)
	return l.callAPI(ctx, method, "manuscripts/"+protocol.NameInPath(name)+"/content?"+query.Encode(), file.Data, header)
}

// callAPI gives a change the key that it had before, if it has been tried and has not succeeded, and no other write to
// that manuscript has followed.
func (l *Laptop) callAPI(ctx context.Context, method, path string, body []byte, header http.Header) ([]byte, http.Header, error) {
	if method == http.MethodGet {
		return l.callAnyServer(ctx, method, path, body, header)
	}
	try := unanswered.New(time.Now(), method, path, body, header, sha256.Sum256(body))
	l.mu.Lock()
	fresh := try.Key
	try = try.Among(l.unanswered)
	try.IsUnderWay = true
	isSame := func(old unanswered.Try) bool { return old.Asked == try.Asked }
	l.unanswered = append(slices.DeleteFunc(l.unanswered, isSame), try)
	l.mu.Unlock()
	header.Set("Idempotency-Key", try.Key)
	answer, header, err := l.callAnyServer(ctx, method, path, body, header)

	l.mu.Lock()
	defer l.mu.Unlock()
	refusal, isAnswered := errors.AsType[*FileError](err)
	if i := slices.IndexFunc(l.unanswered, isSame); i >= 0 {
		l.unanswered[i].IsUnderWay, l.unanswered[i].Last = false, time.Now()
	}
	if changedNothing := err == ErrOffline || isAnswered && refusal.Status < http.StatusInternalServerError; !changedNothing {
		l.unanswered = slices.DeleteFunc(l.unanswered, try.Supersedes)
	}
	if err == nil || isAnswered && refusal.Code == string(problem.NotArchived) || err == ErrOffline && try.Key == fresh {
		l.unanswered = slices.DeleteFunc(l.unanswered, isSame)
	}
	return answer, header, err
}

// Written is what the answer to any write says of it.
type Written struct {
	Repeated    bool // an earlier try, which got no answer, had made it, and the rest of the answer is that one's
	NotArchived bool // it is saved, but the service's archive is not known to have it, so losing the cluster now could undo it
}

func writtenBy(header http.Header) Written {
	return Written{header.Get("Stet-Repeated") == "true", header.Get("Stet-Archived") == "false"}
}

// callAnyServer tries each until one answers, starting with the one that the laptop syncs with.
func (l *Laptop) callAnyServer(ctx context.Context, method, path string, body []byte, header http.Header) ([]byte, http.Header, error) {
	l.mu.Lock()
	first, token, offline := max(slices.Index(l.servers, l.server), 0), l.options.Token, l.offline
	l.mu.Unlock()
	failure := ErrOffline
	for i := 0; i < len(l.servers) && !offline; i++ {
		req, err := apicall.NewRequest(ctx, method, apiAddress(l.servers[(first+i)%len(l.servers)]), path, token, body)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(req.Header, header)
		resp, err := apicall.Do(l.httpClient(), req)
		if failure = err; err == nil {
			answer, err := readContent(resp)
			return answer, resp.Header, err
		}
	}
	return nil, nil, failure
}

func readContent(resp *http.Response) ([]byte, error) {
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotModified {
		return nil, ErrUnchanged
	} else if resp.StatusCode >= 300 {
		refusal := &FileError{Status: resp.StatusCode}
		json.NewDecoder(resp.Body).Decode(refusal)
		return nil, refusal
	}
	return io.ReadAll(resp.Body)
}
