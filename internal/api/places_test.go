package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

// The link is stored once, and an export repeats it on each piece of the text.
func TestASmallTextCanHaveALargeExport(t *testing.T) {
	s := start(t, 1)
	book := s.Synced(s.Laptop(client.Options{}), "book")
	allSucceed(t, book.Insert(0, strings.Repeat("x\n", 300)))
	address := "https://example.com/" + strings.Repeat("a", 2000)
	allSucceed(t, book.Mark(0, 600, delta.Attribute{Type: "link", Value: fmt.Sprintf("%q", address)}))
	allSucceed(t, book.WaitSaved(s.Ctx))
	if got := strings.Count(s.Do(200, s.Admin, "GET", content+"html", ""), address); got != 300 {
		t.Errorf("the export has %d links", got)
	}
}
