package engine

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A keptDisk is a laptop whose book has a kept reading. After each commit it checks that against the log.
type keptDisk struct {
	*stalledHost
	checkpoint []byte
	packed     delta.Delta // the text when part 0 was made
	patches    []delta.Delta
	posted     strings.Builder
	checks     int
	restarts   uint64
}

func newKeptDisk(t *testing.T) (*keptDisk, *service.Service) {
	s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	d := &keptDisk{stalledHost: servedHost(t, s, 1)}
	d.host = d
	d.ask(`{"op":"edit","session":"1","patch":[{"insert":"One.\nTwo."}]}`)
	d.ask(`{"op":"open","protocol":3,"session":"2","page":"2","name":"book","keepFrom":0}`)
	d.ask(`{"op":"close","session":"1"}`)
	return d, s
}

func (d *keptDisk) Post(_ string, message []byte) { d.posted.Write(message) }

func (d *keptDisk) Keep(_, _ string, part int, data []byte) {
	if part == 0 {
		d.packed, d.patches = d.docs["book"].laptop.Doc().Delta(), nil
		return
	}
	var patch delta.Delta
	if err := json.Unmarshal(data, &patch); err != nil || part != len(d.patches)+1 {
		d.t.Fatalf("part %d follows %d: %v", part, len(d.patches), err)
	}
	d.patches = append(d.patches, patch)
}

func (d *keptDisk) Checkpoint(name string, number uint64, stored []byte) {
	d.checkpoint = stored
	d.stalledHost.Checkpoint(name, number, stored)
}

func (d *keptDisk) Read(name string) {
	d.later(func() { d.Loaded(name, d.logs[name], d.checkpoint, Access{}, nil) })
}

func (d *keptDisk) Write(w replica.DocWrite) {
	if w.Replace {
		d.checkpoint = nil
	}
	d.stalledHost.Write(w)
	d.due = append([]func(){d.check}, d.due...)
}

// reading returns what a page would open from, and its id. That is empty if there is nothing.
func (d *keptDisk) reading() (page string, _ delta.Delta) {
	var last checkpoint
	if json.Unmarshal(d.checkpoint, &last) != nil || last.Reading == nil || last.Reading.Patches != len(d.patches) {
		return "", nil
	}
	return fmt.Sprintf("kept %s %d", last.Reading.ID, last.Reading.Patches), delta.Compose(d.packed, delta.ComposeAll(d.patches))
}

func (d *keptDisk) stored() delta.Delta {
	stored, err := replica.Open(d.logs["book"], replica.Options{Random: rand.Uint64})
	if err != nil {
		d.t.Fatal(err)
	}
	return stored.Doc().Delta()
}

func (d *keptDisk) check() {
	if page, reading := d.reading(); page != "" {
		if d.checks++; !reading.Equal(d.stored()) {
			d.t.Fatalf("a page would read %v, and the log has %v", reading, d.stored())
		}
	}
}

// restart kills the laptop, and starts an engine in the tab "own" that some early tabs have yet to speak to.
func (d *keptDisk) restart(awaited ...string) {
	d.restarts++
	config := Config{Tab: "own", Awaited: awaited, Early: slices.Clone(awaited), Stored: []Summary{{Name: "book"}}}
	d.Engine, d.now, d.due = New(d, config, rand.New(rand.NewPCG(d.restarts, 9)).Uint64), 0, nil
	d.posted.Reset()
}

func (d *keptDisk) request(tab, format string, args ...any) {
	if err := d.Request(tab, fmt.Appendf(nil, format, args...)); err != nil {
		d.t.Fatal(err)
	}
}

func TestAKeptReadingIsTheLogsTextInEveryCommit(t *testing.T) {
	ann, s := newKeptDisk(t)
	ben, r := servedHost(t, s, 2), rand.New(rand.NewPCG(4, 5))
	session := 2
	edit := func(h *stalledHost) {
		session++
		h.ask(fmt.Sprintf(`{"op":"open","protocol":3,"session":"%d","page":"%[1]d","name":"book"}`, session))
		n := h.docs["book"].laptop.Doc().Len()
		op := []string{`{"insert":"é😀\n"}`, `{"insert":"word "}`, `{"delete":1}`, `{"retain":1,"attributes":{"bold":true}}`,
			`{"retain":1,"attributes":{"bold":null,"comment":{"c":true}}}`}[r.IntN(5)]
		if r.IntN(30) == 0 {
			op = fmt.Sprintf(`{"insert":%q}`, strings.Repeat("long ", maxPatchBytes/5))
		}
		h.ask(fmt.Sprintf(`{"op":"edit","session":"%d","patch":[{"retain":%d},%s]}`, session, 1+r.IntN(min(n, 50)-1), op))
		h.ask(fmt.Sprintf(`{"op":"close","session":"%d"}`, session))
	}
	for range 120 {
		switch r.IntN(6) {
		case 0, 1:
			edit(ann.stalledHost)
		case 2, 3:
			edit(ben)
		case 4:
			ann.restart()
			ann.run(10 * time.Second)
		case 5:
			ann.Disconnected(ann.now)
			ann.run(10 * time.Second)
		}
		if page, _ := ann.reading(); page == "" {
			t.Fatal("the reading has not been kept up")
		}
	}
	if ann.checks < 50 {
		t.Errorf("only %d commits were checked", ann.checks)
	}
}

func TestEditsMadeBeforeTheEngineAreMergedExactly(t *testing.T) {
	const (
		open = `{"op":"open","protocol":3,"session":"3","page":%q,"name":"book",%s,"again":[
			{"op":"edit","patch":[{"retain":8},{"insert":" too"}]},{"op":"edit","patch":[{"insert":"No! "}]},{"op":"undo"}]}`
		withText = `"shown":[{"insert":"No! One.\nTwo too."}],"base":[{"insert":"One.\nTwo."}],
			"pending":[[{"retain":8},{"insert":" too"}],[{"insert":"No! "}],[]]`
	)
	for name, c := range map[string]struct {
		tab             string
		isLate, isOther bool // an engine has caught up before the page speaks; that has died
	}{
		"at once":            {"own", false, false},
		"late":               {"own", true, false},
		"another tab":        {"other", false, false},
		"another tab's late": {"other", true, false},
		"the second engine":  {"other", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			ann, s := newKeptDisk(t)
			page, _ := ann.reading()
			servedHost(t, s, 2).ask(`{"op":"edit","session":"1","patch":[{"retain":5},{"insert":"And "}]}`)
			ann.restart("own", "other")
			if c.isLate {
				ann.run(10 * time.Second)
			}
			if c.isOther {
				ann.restart("own", "other")
			}
			ann.request(c.tab, open, page, `"early":true`)
			ann.request("own", `{"op":"resumed"}`)
			ann.request("other", `{"op":"resumed"}`)
			ann.run(10 * time.Second)
			if asks := strings.Contains(ann.posted.String(), `"unknown"`); asks != c.isOther {
				t.Fatalf("the page was told %s", ann.posted.String())
			} else if asks {
				ann.request(c.tab, open, page, withText)
				ann.run(10 * time.Second)
			}

			posted := ann.posted.String()
			if got := ann.stored().Text(); got != "One.\nAnd Two too." || strings.Count(posted, `{"error":"","type":"ack"}`) != 3 ||
				strings.Contains(posted, "fallback") {
				t.Errorf("the disk has %q, and the page was told %s", got, posted)
			}
			if n := len(ann.docs["book"].attached); n != 1 {
				t.Errorf("there are %d sessions", n)
			}
		})
	}
}

// An early tab gets a session only for the reading that an engine has found.
func TestAnEarlyTabIsWarnedOffALaterReading(t *testing.T) {
	ann, _ := newKeptDisk(t)
	ann.restart("other")
	ann.request("own", `{"op":"open","protocol":3,"session":"1","name":"book"}`)
	ann.request("own", `{"op":"edit","session":"1","patch":[{"retain":5},{"insert":"And "}]}`)
	ann.run(10 * time.Second)
	if _, reading := ann.reading(); reading.Text() != "One.\nAnd Two." || !strings.Contains(string(ann.checkpoint), `"TooNewFor":["other"]`) {
		t.Errorf("the reading is %v, and the checkpoint %s", reading, ann.checkpoint)
	}
}

func TestDeletedWordsLeaveAReadingThoughTheLaptopStopsJustAfterTheCut(t *testing.T) {
	ann, s := newKeptDisk(t)
	ann.ask(`{"op":"edit","session":"2","patch":[{"delete":5}]}`)
	before := ann.checkpoint
	packed, patches := ann.packed, ann.patches
	if err := s.Cut(); err != nil {
		t.Fatal(err)
	}
	ann.restart()
	ann.run(10 * time.Second)

	ann.checkpoint, ann.packed, ann.patches = before, packed, patches
	ann.restart()
	ann.run(10 * time.Second)
	if got := ann.packed.Text(); packed.Text() != "One.\nTwo." || got != "Two." {
		t.Errorf("the packed text was %q, and is %q", packed.Text(), got)
	}
}
