package archive_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
)

// No import lasts long enough to hear the answer to its own inquiry.
func TestImportsDropSpentMovesWhileAPinIsCold(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 1, ShelveFrom: 1})
	var lines []string
	for i := range 6 {
		lines = append(lines, fmt.Sprintf("Paragraph %d tells of %x and of %x.", i, i*2654435761, i*40503))
	}
	rotate := func() {
		lines = slices.Concat(lines[1:], lines[:1])
		p.Do(200, p.Admin, "PUT", "manuscripts/book/content?format=delta&force=true", fmt.Sprintf(`[{"insert":%q}]`, "\n"+strings.Join(lines, "\n")))
		p.awaitArchive()
		p.cut("book")
	}
	reader, bens := p.Laptop(client.Options{ReadOnly: func(string) bool { return true }}), p.Laptop(client.Options{})
	ben := p.Synced(bens, "book")
	rotate()
	p.ok(ben.WaitSynced(p.Ctx))
	bens.SetOffline(true)
	p.ok(ben.Insert(5, "BEN"))
	p.Eventually("Ben's pin is cold", func() bool {
		rotate()
		l := apitest.Must(p.Servers[0].Call(p.Ctx, "book", link.Stat, 0)).Ledger
		return l.Shelving.HotFrom > l.Held()[0]
	})

	book, slots := p.Synced(reader, "book"), 0
	p.Eventually("a move adds no slot", func() bool {
		before := slots
		rotate()
		p.ok(book.WaitSynced(p.Ctx), inside.Do(book, func(m *replica.Manuscript) error {
			slots = m.Doc().Stats().Slots
			return nil
		}))
		return 0 < slots && slots <= before
	})
	bens.SetOffline(false)
	p.ok(ben.WaitSynced(p.Ctx))
	p.Eventually("the reader has Ben's word", func() bool { return strings.Contains(book.Text(), "BEN") })
	if got := strings.Replace(book.Text(), "BEN", "", 1); strings.TrimSpace(got) != strings.Join(lines, "\n") {
		t.Errorf("the book reads %q", got)
	}
}
