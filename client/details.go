package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
)

// Title returns the manuscript's title, or "".
func (m *Manuscript) Title() string {
	return locked(m, func() string { return m.core.Details().Title() })
}

// Metadata returns a copy of the manuscript's metadata.
func (m *Manuscript) Metadata() map[string]string {
	return locked(m, func() map[string]string { return m.core.Details().Metadata() })
}

// SetTitle is an edit, and so works offline. Of two titles, the one that the service saves later stays. "" removes it.
func (m *Manuscript) SetTitle(title string) error {
	return m.act(func(c *replica.Manuscript) error { return c.SetDetails(replica.DetailsChange{Title: &title}) })
}

// SetMetadata does the same for each of some keys, and leaves the others. [text.MaxMetadata] and its neighbours are the limits.
func (m *Manuscript) SetMetadata(values map[string]string) error {
	return m.act(func(c *replica.Manuscript) error { return c.SetDetails(replica.DetailsChange{Metadata: values}) })
}

// Listed is a manuscript on the service.
type Listed struct {
	Name, Title string
	Metadata    map[string]string
	Changed     time.Time // when it was last edited, or some seconds later; zero if that is not known
}

// A Page is part of the service's list.
type Page struct {
	Manuscripts []Listed
	Next        string // the after of the next page, or "" if this is the last
}

// Library lists the manuscripts that the token may read, by name: those that start with a prefix and come after a name. Either may
// be empty. The list may lack the last seconds' changes.
func (l *Laptop) Library(ctx context.Context, prefix, after string) (page Page, _ error) {
	query := url.Values{"prefix": {prefix}, "after": {after}}
	answer, _, err := l.callAPI(ctx, http.MethodGet, "manuscripts?"+query.Encode(), nil, http.Header{})
	if err == nil {
		err = json.Unmarshal(answer, &page)
	}
	return page, err
}

// Copy has the service copy what it has saved of a manuscript, with its title, metadata, images and comments. It returns the
// images that had not reached the service, and so are missing. A refusal is a [FileError].
func (l *Laptop) Copy(ctx context.Context, from, to string) (missingImages []string, _ error) {
	if err := protocol.CheckName(to); err != nil { // JSON would mend bad UTF-8
		return nil, err
	}
	body, _ := json.Marshal(map[string]string{"to": to})
	answer, _, err := l.callAPI(ctx, http.MethodPost, "manuscripts/"+protocol.NameInPath(from)+"/copy", body, http.Header{})
	var result struct {
		Missing []string `json:"missing_images"`
	}
	if err == nil {
		err = json.Unmarshal(answer, &result)
	}
	return result.Missing, err
}
