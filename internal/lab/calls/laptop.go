//go:build linux

package calls

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// Only laptops write to a manuscript named doc..., and it is judged by a replay. One named words... is paragraphs of
// one-letter words, which imports change too. It is judged by which letters it has.
func exact(doc string) bool { return strings.HasPrefix(doc, "doc") }

// A typist edits one manuscript. Its fields are guarded by the laptop's lock.
type typist struct {
	doc          string
	write        func(event)
	next         rune
	at           int
	run          int64
	acked, saved uint64
	drained      bool
	viewed       time.Time
}

func (t *typist) say(e event) { e.Doc, e.Run = t.doc, t.run; t.write(e) }

func (t *typist) hooks() client.Hooks {
	t.run, t.acked, t.saved, t.drained = now(), 0, 0, false
	return client.Hooks{
		Notice: func(n client.Notice) {
			t.say(event{Kind: "notice", Key: string(n.Kind), Note: n.Reason, Text: n.Copy.Text()})
		},
		Status: func(s client.Status) {
			if s.Acknowledged > t.acked {
				t.acked = s.Acknowledged
				t.say(event{Kind: "acked", Action: t.acked})
			}
			if s.Saved > t.saved || s.Unsaved == 0 && !t.drained { // either way, so is all from earlier runs
				t.saved, t.drained = max(t.saved, s.Saved), true
				t.say(event{Kind: "saved", Action: t.saved})
			}
		},
	}
}

func (t *typist) letter() string { t.next++; return string(t.next - 1) }

func (t *typist) act(l *replica.Manuscript) (err error) {
	doc := l.Doc()
	size := doc.Len()
	if size == 0 && !l.Status().Settled { // what is typed before the first sync may get other stamps
		return nil
	}
	if time.Since(t.viewed) > 2*time.Second {
		t.viewed = time.Now()
		t.say(event{Kind: "view", Pieces: piecesOf(doc.Delta())})
	}
	if !exact(t.doc) {
		return t.actOnWords(l)
	}
	switch rand.IntN(20) {
	case 0:
		t.at = rand.IntN(size + 1)
	case 1:
		t.at = rand.IntN(12) // everybody collides here
	}
	t.at = min(t.at, size)
	runeAt := func(i int) rune {
		if i < 0 || i >= doc.Len() {
			return 0
		}
		return []rune(doc.Range(i, 1).Text())[0]
	}
	var edits []text.Edit
	var left, right rune
	var deleted string
	at, n, began := t.at, min(1+rand.IntN(1+size/100), size-t.at), now()
	switch dice := rand.IntN(100); {
	case dice < 30 && n > 0 && size > 200:
		deleted = doc.Range(at, n).Text()
		edits, err = l.Delete(at, n)
	case dice >= 85 && n > 0:
		a := []delta.Attribute{
			{Type: "bold", Value: "true"}, {Type: "bold"}, {Type: "italic", Value: "true"}, {Type: "italic"}, {Type: "link"},
			{Type: "link", Value: fmt.Sprintf(`"https://x/%d"`, rand.IntN(5))}, {Type: "comment", Name: fmt.Sprint(rand.Int32()), Value: "true"},
		}[rand.IntN(7)]
		n = min(1+rand.IntN(25), size-at)
		edits, err = l.Mark(at, n, a)
	default:
		var s string
		for n = 0; n == 0 || n < 3 && rand.IntN(2) == 0; n++ {
			s += t.letter()
		}
		left, right = runeAt(at-1), runeAt(at)
		edits, err = l.Insert(at, s)
		t.at += n
	}
	var fence rune // a letter of its own stands for it in the record
	for i, e := range edits {
		out := event{Action: l.Status().Made, Stamp: e.Stamp, Start: began}
		switch e.Kind {
		case text.Insert:
			out.Kind, out.Text, out.From, out.To = "insert", e.Text, left, right
			if text.StartsWithFence(edits[i:]) {
				deleted = t.letter()
				out.Text, out.From, out.To, fence = deleted, runeAt(at+n-1), 0, t.next-1
			}
		case text.Delete:
			out.Kind, out.Text = "delete", deleted
		case text.Mark: // its ends come from what was asked for, and not from the engine's names
			out.Kind, out.Key, out.Text = "mark", e.Key.Type+"/"+e.Key.Name, e.Value
			if out.From, out.To, out.Through = runeAt(at), runeAt(at+n), e.Through; e.Through {
				out.To = runeAt(at + n - 1)
			} else if fence != 0 {
				out.To = fence
			}
		}
		t.say(out)
	}
	return err
}

func (t *typist) actOnWords(l *replica.Manuscript) (err error) {
	if rand.IntN(10) != 0 {
		return nil
	}
	all, began := []rune(l.Doc().Text()), now()
	var edits []text.Edit
	var e event
	if at := rand.IntN(len(all) + 1); len(all) > 300 && at < len(all) && unique(all[at]) && rand.IntN(len(all)) > 150 {
		if len(l.Doc().Range(at, 1)[0].Attributes) > 0 || strings.Count(string(all), string(all[at])) > 1 {
			return nil // which of a fallback's copies it deleted could not be told
		}
		e = event{Kind: "delete", Text: string(all[at])}
		if at > 0 && all[at-1] == ' ' {
			edits, err = l.Delete(at-1, 2)
		} else {
			edits, err = l.Delete(at, 1)
		}
	} else if at == 0 || unique(all[at-1]) {
		e = event{Kind: "insert", Text: t.letter()}
		edits, err = l.Insert(at, []string{"\n", " ", " ", " ", " ", " ", " ", " "}[rand.IntN(8)]+e.Text)
	}
	if len(edits) > 0 {
		e.Action, e.Stamp, e.Start = l.Status().Made, edits[0].Stamp, began
		t.say(e)
	}
	return err
}

// runLaptop types until SIGUSR1, then syncs, and records what it reads at SIGUSR2.
func runLaptop(args []string) {
	f := flag.NewFlagSet("laptop", flag.ExitOnError)
	dir, servers, token := f.String("dir", "", ""), f.String("servers", "", ""), f.String("token", "", "")
	docs, seat := f.String("docs", "", "manuscripts"), f.Int("seat", 0, "which code points it may type")
	rate, away := f.Int("rate", 25, "actions a second in each manuscript"), f.Duration("away", 0, "the longest absence")
	leave := f.Duration("leave", 0, "about how often it leaves a manuscript, and opens it afresh")
	f.Parse(args)
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	past, record, who := readEvents(*dir+".record"), openRecord(*dir+".record"), filepath.Base(*dir)
	write := func(e event) { e.Who = who; record.write(e) }
	typists := map[string]*typist{}
	for doc := range strings.SplitSeq(*docs, ",") {
		typists[doc] = &typist{doc: doc, write: write, next: seatStart(*seat)}
	}
	for _, e := range past {
		if e.Kind == "insert" {
			typists[e.Doc].next = slices.Max([]rune(e.Text)) + 1
		}
	}
	l := must(client.Open(*dir, client.Options{Servers: strings.Split(*servers, ","), Token: *token, Offline: true, Name: who,
		Hooks: func(doc string) client.Hooks { return typists[doc].hooks() }}))
	var open sync.Map
	var done atomic.Bool
	var leaveAt atomic.Int64 // SIGHUP stops the typing, and makes the laptop leave a second later
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	go func() { <-hangup; leaveAt.Store(now() + second); time.Sleep(2 * time.Second); leaveAt.Store(0) }()
	var typing sync.WaitGroup
	for doc, t := range typists {
		m := must(l.Manuscript(doc))
		inside.Do(m, func(l *replica.Manuscript) error { // which unacknowledged edits outlived the kill?
			if unsent := l.Unsent(); len(unsent) > 0 {
				for _, e := range unsent[max(0, len(unsent)-300):] {
					t.say(event{Kind: "kept", Stamp: e.LastStamp()})
				}
			}
			return nil
		})
		typing.Go(func() {
			defer func() { open.Store(doc, m) }()
			for range time.Tick(time.Second / time.Duration(*rate)) {
				err := inside.Do(m, func(l *replica.Manuscript) error {
					if !l.CanEdit() {
						return client.ErrLeft
					} else if done.Load() || leaveAt.Load() > 0 {
						return nil
					}
					return t.act(l)
				})
				leaving := *leave > 0 && (errors.Is(err, client.ErrLeft) || errors.Is(err, client.ErrClosed))
				if at := leaveAt.Load(); leaving || at > 0 && now() > at || *leave > 0 && at == 0 && !done.Load() && rand.N(*leave) < time.Second/time.Duration(*rate) {
					e := event{Kind: "leave", Doc: doc, Start: now()}
					if err := m.Leave(context.Background()); err != nil && !errors.Is(err, client.ErrClosed) {
						e.Note = err.Error()
						time.Sleep(time.Second)
					}
					e.End = now()
					write(e)
					m = must(l.Manuscript(doc))
				} else if err != nil {
					write(event{Kind: "refused", Doc: doc, Note: err.Error()})
				} else if done.Load() {
					return
				}
			}
		})
	}
	for offline := false; !done.Load(); offline = !offline && *away > 0 {
		_, err := os.Stat(filepath.Dir(*dir) + "/come-back")
		offline = offline && err != nil
		l.SetOffline(offline)
		wait := time.Second + rand.N(5*time.Second)
		if offline {
			wait = *away/2 + rand.N(*away/2)
		}
		select {
		case <-signals:
			done.Store(true)
		case <-time.After(wait):
		}
	}
	l.SetOffline(false)
	typing.Wait()
	for doc, m := range open.Range {
		if err := m.(*client.Manuscript).WaitSynced(timeout(100 * time.Second)); err != nil {
			write(event{Kind: "stuck", Doc: doc.(string), Note: fmt.Sprintf("%v: %+v", err, m.(*client.Manuscript).Status())})
		}
	}
	check(os.WriteFile(*dir+".synced", nil, 0o600))
	<-signals
	for doc, m := range open.Range {
		write(event{Kind: "final", Doc: doc.(string), Pieces: piecesOf(m.(*client.Manuscript).Delta())})
	}
	check(l.Close())
}
