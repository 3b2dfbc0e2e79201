package player

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

const (
	day        = 24 * 60 * 60
	bookLength = 10_000
)

// A calendar is one manuscript whose service has a clock, with the never-compacted replay of its log.
type calendar struct {
	*manuscript
	*testing.T
	*rand.Rand
	replay *replay.Doc
}

func newCalendar(t *testing.T) *calendar {
	c := &calendar{T: t, Rand: rand.New(rand.NewPCG(1, 3)), replay: replay.New()}
	var err error
	c.manuscript, err = newManuscript("book", text.Pinned, c.Uint64)
	c.ok(err)
	c.onLine = func(_ uint64, l replay.Line) { c.ok(c.replay.Add(&l)) }
	return c
}

func (c *calendar) ok(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

// visit opens the manuscript on a new laptop that asks for the pin that our editor does.
func (c *calendar) visit(name string) *laptop {
	l, err := c.add(name)
	c.ok(err)
	l.options.PinExpiry = 30 * day * time.Second
	c.ok(l.start())
	c.ok(c.sync(l))
	return l
}

// pass lets days go by, and then takes a cut.
func (c *calendar) pass(days uint64) {
	c.service.Now += days * day
	c.ok(c.service.Cut())
}

func (c *calendar) pinned(l *laptop) bool { return !c.service.Ledger().Member(l.ID()).Gone() }

// floor returns the bytes of the visible text and formatting alone.
func (c *calendar) floor() int {
	state, err := c.state()
	c.ok(err)
	_, err = state.Doc.Compact(nil)
	c.ok(err)
	return len(state.Doc.SnapshotSmall())
}

func (c *calendar) words(n int) string {
	letters := make([]byte, n)
	for i := range letters {
		letters[i] = "etaoin shrdlu"[c.IntN(13)]
	}
	return string(letters)
}

// revise replaces some passages, so that the text keeps its length, and formats a few.
func (c *calendar) revise(l *laptop, passages int) {
	for range passages {
		n := 5 + c.IntN(40)
		at := c.IntN(l.Doc().Len() - n)
		_, err := l.Delete(at, n)
		c.ok(err)
		if l.Doc().Len() > bookLength { // two writers have replaced one passage
			continue
		}
		_, err = l.Insert(at, c.words(n))
		c.ok(err)
		if c.IntN(4) == 0 {
			_, err = l.Mark(at, n, delta.Attribute{Type: "italic", Value: []string{"true", ""}[c.IntN(2)]})
			c.ok(err)
		}
	}
}

// A new visitor looks at the book every day and never returns. Three writers revise it, and each spends three weeks
// in every ten offline.
func TestAYearOfVisitorsLevelsOff(t *testing.T) {
	t.Parallel()
	c := newCalendar(t)
	var writers []*laptop
	for _, name := range []string{"ann", "ben", "cyd"} {
		writers = append(writers, c.visit(name))
	}
	_, err := writers[0].Insert(0, c.words(bookLength))
	c.ok(err)
	for _, l := range writers {
		c.ok(c.sync(l))
	}

	var stored []int
	for today := range 365 {
		for i, l := range writers {
			c.revise(l, 4)
			if away := (today+23*i)%70 >= 49; !away {
				c.ok(c.sync(l))
			}
		}
		c.visit(fmt.Sprint("visitor ", today))
		c.pass(1)
		bytes, err := c.service.StoredBytes()
		c.ok(err)
		stored = append(stored, bytes)
		if today%70 == 0 {
			t.Logf("day %d: %d bytes, of which the ledger is %d, and the floor %d", today, bytes, len(c.service.Ledger().Encode()), c.floor())
		}
	}

	// The ledger remembers 128 laptops that have gone, so it is full only after 160 days.
	spring, winter := slices.Max(stored[160:230]), slices.Max(stored[295:])
	t.Logf("stored bytes at most: %d in days 30 to 100, %d in days 160 to 230, %d in the last 70", slices.Max(stored[30:100]), spring, winter)
	if winter > spring*21/20 {
		t.Error("they have not levelled off")
	}
	for _, l := range slices.Concat(writers, writers, c.order[3:4]) {
		c.ok(c.sync(l))
	}
	for _, l := range c.order[:4] {
		if len(l.notices) > 0 || !l.Doc().Delta().Equal(c.replay.Read()) {
			t.Errorf("%s does not read as the replay, or has %d notices", l.name, len(l.notices))
		}
	}
}

func TestWhichPinsExpire(t *testing.T) {
	c := newCalendar(t)
	looker, writer, keeper := c.visit("looker"), c.visit("writer"), c.visit("keeper")
	plain, err := c.open("plain")
	c.ok(err)
	_, err = writer.Insert(0, "\nOne.\n\nTwo.")
	c.ok(err)
	keeper.KeepOffline()
	for _, l := range []*laptop{writer, keeper, looker} {
		c.ok(c.sync(l))
	}
	if !looker.Status().PinExpires || writer.Status().PinExpires || keeper.Status().PinExpires {
		t.Error("a laptop is wrong about whether its pin expires")
	}
	if c.pass(30); !c.pinned(looker) {
		t.Error("a pin has expired early")
	}
	if c.pass(1); c.pinned(looker) || !c.pinned(writer) || !c.pinned(keeper) || !c.pinned(plain) {
		t.Errorf("after 31 days the members are %+v", c.service.Ledger().Members)
	}

	// Edits under an expired pin are kept, and the pin that the laptop then gets is permanent.
	_, err = looker.Insert(5, " More.")
	c.ok(err)
	c.ok(c.sync(looker))
	if len(looker.notices) != 1 || looker.notices[0].Kind != replica.FellBack || c.replay.Read().Text() != "\nOne. More.\n\nTwo." {
		t.Errorf("the text is %q, with the notices %v", c.replay.Read().Text(), looker.notices)
	}
	if c.pass(100); !c.pinned(looker) {
		t.Error("the pin of a laptop that has edited has expired")
	}

	c.service.PinLimit = 120 * day
	if c.pass(1); c.pinned(writer) || c.pinned(plain) || !c.pinned(looker) {
		t.Errorf("under the operator's limit the members are %+v", c.service.Ledger().Members)
	}
	if c.ok(c.sync(plain)); len(plain.notices) > 0 || !plain.Doc().Delta().Equal(c.replay.Read()) {
		t.Error("a laptop without edits has not simply caught up")
	}
}

func TestTimeSpentConnectedIsNotSilence(t *testing.T) {
	c := newCalendar(t)
	l := c.visit("looker")
	link := c.service.Connect(true)
	l.Reset()
	link.Send(l.Poll()...)
	for range 40 * 4 {
		c.service.Now += day / 4
		c.service.Owner().RefreshPins(c.service.Now, 0)
		c.service.Commit()
	}
	link.Close()
	if c.pass(30); !c.pinned(l) {
		t.Error("the pin has expired early")
	}
}

// This is what "stet retire --silent-days" goes by.
func TestALaptopWhosePinNeverExpiresIsSilentOnlyOnceItHasGone(t *testing.T) {
	c := newCalendar(t)
	l, err := c.add("desktop")
	c.ok(err)
	c.ok(c.sync(l))
	link := c.service.Connect(true)
	l.Reset()
	link.Send(l.Poll()...)
	for range 100 * 24 {
		c.service.Now += day / 24
		c.service.Owner().RefreshPins(c.service.Now, 0)
		c.service.Commit()
	}
	link.Close()
	gone := c.service.Now
	silentFrom := func() uint64 { return c.service.Ledger().SurelySilentFrom(c.service.Ledger().Member(l.ID())) }
	if c.pass(0); silentFrom() != gone {
		t.Errorf("it went at %d and missed a cut at once, but is silent from %d", gone, silentFrom())
	}
	if c.pass(90); silentFrom() < gone || silentFrom() > gone+day/2 {
		t.Errorf("it went at %d, but is silent from %d", gone, silentFrom())
	}
}
