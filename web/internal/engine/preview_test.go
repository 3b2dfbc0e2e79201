package engine

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A previewDisk has what a page would find if its laptop were killed now.
type previewDisk struct {
	*stalledHost
	preview, checkpoint []byte
	isChecking          bool
}

func (d *previewDisk) Keep(_, _ string, _ int, preview []byte) { d.preview = preview }

func (d *previewDisk) Checkpoint(name string, number uint64, stored []byte) {
	d.checkpoint = stored
	d.stalledHost.Checkpoint(name, number, stored)
}

func (d *previewDisk) Read(name string) {
	d.later(func() { d.Loaded(name, d.logs[name], d.checkpoint, Access{}, nil) })
}

// Write has the disk checked once the commit that it is part of has been made.
func (d *previewDisk) Write(w replica.DocWrite) {
	if w.Replace {
		d.checkpoint = nil
	}
	d.stalledHost.Write(w)
	if !d.isChecking {
		d.isChecking = true
		d.due = append([]func(){d.check}, d.due...)
	}
}

// shown returns the drawing that a page would show, if any.
func (d *previewDisk) shown() string {
	var last checkpoint
	var kept struct{ Sum, Drawing string }
	if json.Unmarshal(d.checkpoint, &last) != nil || json.Unmarshal(d.preview, &kept) != nil ||
		last.Preview == nil || last.Preview.Sum != kept.Sum {
		return ""
	}
	return kept.Drawing
}

func (d *previewDisk) check() {
	d.isChecking = false
	stored, err := replica.Open(d.logs["book"], replica.Options{Random: rand.Uint64})
	if err != nil {
		d.t.Fatal(err)
	}
	if now := stored.Doc().Text(); !strings.HasPrefix(now, d.shown()) {
		d.t.Fatalf("the preview shows %q, and the disk has %q", d.shown(), now)
	}
}

func (d *previewDisk) keep(words string) {
	d.ask(fmt.Sprintf(`{"op":"preview","session":"1","preview":{"shown":[{"insert":%q}],"drawing":%[1]q}}`, words))
}

func TestAPreviewLastsJustAsLongAsItsWords(t *testing.T) {
	const (
		atStart   = `{"op":"edit","session":"1","patch":[{"retain":3},{"insert":"x"}]}`
		bold      = `{"op":"edit","session":"1","patch":[{"retain":9,"attributes":{"bold":true}}]}`
		furtherOn = `{"op":"edit","session":"1","patch":[{"retain":5},{"insert":"x"}]}`
	)
	for edit, want := range map[string]string{atStart: "", bold: "", furtherOn: "First"} {
		for _, by := range []string{"the page", "a co-editor", "a co-editor, when closed", "a co-editor, after a restart"} {
			s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
			if err != nil {
				t.Fatal(err)
			}
			ann := &previewDisk{stalledHost: servedHost(t, s, 1)}
			ann.host = ann
			ann.ask(`{"op":"edit","session":"1","patch":[{"insert":"First words."}]}`)
			if ann.keep("Other"); ann.shown() != "" {
				t.Fatal("it has kept a preview of words that the text does not have")
			}
			if ann.keep("First"); ann.shown() != "First" {
				t.Fatal("it has not kept the preview")
			}
			if by == "the page" {
				ann.ask(edit)
			} else {
				if by != "a co-editor" {
					ann.ask(`{"op":"close","session":"1"}`)
				}
				servedHost(t, s, 2).ask(edit)
				if by == "a co-editor, after a restart" {
					ann.Engine = New(ann, Config{Stored: []Summary{{Name: "book"}}}, rand.New(rand.NewPCG(3, 0)).Uint64)
					ann.now = 0
				} else {
					ann.Disconnected(ann.now) // this service sends only when it is spoken to
				}
				ann.run(10 * backgroundPause)
			}
			if got := ann.shown(); got != want || want == "" && ann.preview != nil {
				t.Errorf("after %s by %s the preview is %q, and the disk has %s", edit, by, got, ann.preview)
			}
		}
	}
}
