package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// An AuthorRun is some characters with one author. It has only At and Text if that is not known.
type AuthorRun struct {
	At      int
	Text    string
	Subject string    // of the token with which they were saved
	Time    time.Time // the start of the hour in which they were
	Via     string    // typing, edit, import, merge or undo
}

// Authors asks the service who entered a range of what it has saved. That needs write access, and a service that
// keeps authors. A refusal is a [FileError].
func (l *Laptop) Authors(ctx context.Context, name string, from, to int) ([]AuthorRun, error) {
	path := fmt.Sprint("manuscripts/", protocol.NameInPath(name), "/authors?from=", from, "&to=", to)
	answer, _, err := l.callAPI(ctx, http.MethodGet, path, nil, http.Header{})
	var result struct{ Runs []AuthorRun }
	if err == nil {
		err = json.Unmarshal(answer, &result)
	}
	return result.Runs, err
}
