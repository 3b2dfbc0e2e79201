package api_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
)

func TestAReaderFetchesOnlyWhatHasChanged(t *testing.T) {
	s := startWith(t, "# Title\n\nThe *old* man <3.")
	reader := s.Laptop(client.Options{})
	for _, format := range []string{"text", "markdown", "html", "delta", "prosemirror"} {
		first := apitest.Must(reader.Fetch(s.Ctx, "book", format, ""))
		if _, err := reader.Fetch(s.Ctx, "book", format, first.Version); !errors.Is(err, client.ErrUnchanged) {
			t.Errorf("%s: fetching it again gives %v", format, err)
		}
		changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Delete(1, 1) })
		if next := apitest.Must(reader.Fetch(s.Ctx, "book", format, first.Version)); string(next.Data) == string(first.Data) {
			t.Errorf("%s: after an edit it still reads %q", format, next.Data)
		}
	}
}

func TestOnlyAFileThatFollowsFromItsTagIsCalledUnchanged(t *testing.T) {
	s := startWith(t, "The old man.")
	_, tag := s.Export("book")
	for _, c := range []struct {
		format, known, token string
		want                 int
	}{
		{"markdown", `"other", W/` + tag, s.Admin, 304},
		{"markdown", "*", s.Admin, 304},
		{"markdown", `"other"`, s.Admin, 200},
		{"markdown&with_version=true", tag, s.Admin, 200},
		{"docx", tag, s.Admin, 200},
		{"markdown", tag, s.Token("eve", grants{}), 403},
	} {
		req := apitest.Must(http.NewRequestWithContext(s.Ctx, "GET", s.URLs[0]+"/v1/"+content+c.format, nil))
		req.Header = http.Header{"Authorization": {"Bearer " + c.token}, "If-None-Match": {c.known}}
		resp := apitest.Must(http.DefaultClient.Do(req))
		if resp.Body.Close(); resp.StatusCode != c.want {
			t.Errorf("%s with %s: %s, not %d", c.format, c.known, resp.Status, c.want)
		}
	}
}

func TestPlainTextKeepsPositionsAndCannotTakeFormattingAway(t *testing.T) {
	s := startWith(t, "# Title\n\n- The *old* man <3.")
	before, laptop := readBook(s), s.Laptop(client.Options{})
	file := apitest.Must(laptop.Fetch(s.Ctx, "book", "text", ""))
	if got := string(file.Data); got != "\nTitle\nThe old man <3." || got != before.Text() {
		t.Errorf("it reads %q", got)
	}
	s.Do(400, s.Admin, "GET", content+"text&with_version=true", "")
	if _, err := laptop.Import(s.Ctx, "book", file, client.ImportOptions{}); err == nil || !readBook(s).Equal(before) {
		t.Errorf("importing it gives %v, and %v", err, readBook(s))
	}
}
