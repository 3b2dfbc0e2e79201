//go:build linux

package calls

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

// A fieldTypist is a laptop's hold on one book in the run of fields. These laptops go offline, but are never killed.
type fieldTypist struct {
	s          *trial
	name, book string
	m          *client.Manuscript
	present    sync.Map // what each subject last announced
	saved      uint64
}

func (t *fieldTypist) say(e event) { e.Doc, e.Who, e.Key = t.book, t.name, t.name; t.s.write(e) }

func (t *fieldTypist) hooks() client.Hooks {
	return client.Hooks{
		Notice:   func(n client.Notice) { t.say(event{Kind: "notice", Note: string(n.Kind) + ": " + n.Reason}) },
		Presence: func(p client.Presence) { t.present.Store(p.Subject, string(p.Data)) },
		Status: func(s client.Status) {
			if s.Saved > t.saved {
				t.saved = s.Saved
				t.say(event{Kind: "saved", Action: s.Saved})
			}
		},
	}
}

// typeOn adds a word at the start of the laptop's field, or deletes the last. Each is one action.
func (t *fieldTypist) typeOn() {
	var words []string
	for n := 1; !t.s.windingDown.Load(); n++ {
		e := event{Kind: "typed", Start: now()}
		err := t.m.Update(func(current delta.Delta) delta.Delta {
			at := strings.Index(current.Text(), fieldStart(t.name)) + len(fieldStart(t.name))
			if len(words) < 4 {
				words = slices.Insert(words, 0, word(t.name, n))
				return delta.Delta{{Retain: at}, {Insert: words[0]}}
			}
			last := words[3]
			words = words[:3]
			return delta.Delta{{Retain: at + len(strings.Join(words, ""))}, {Delete: len(last)}}
		})
		if err != nil {
			t.say(event{Kind: "refused", Note: err.Error()})
			return
		}
		e.Action, e.Text = t.m.Status().Made, strings.Join(words, "")
		t.say(e)
		if n%5 == 0 {
			t.say(event{Kind: "view", Text: t.m.Text(), End: now()})
			t.m.Announce(fmt.Append(nil, n))
		}
		time.Sleep(rand.N(300 * time.Millisecond))
	}
}

// finish waits until the laptop has all its co-editors' last announcements, and all their edits.
func (t *fieldTypist) finish(all *sync.WaitGroup) {
	var err error
	began, patience := now(), timeout(2*time.Minute)
	within(2*time.Minute, func() bool { err = t.m.WaitSynced(patience); return err == nil }) // the trash's refusal stands until it asks again
	if t.say(event{Kind: "synced", Start: began, End: now()}); err != nil {
		t.say(event{Kind: "stuck", Note: fmt.Sprintf("%v: %+v", err, t.m.Status())})
	}
	check(t.m.Announce([]byte("done")))
	all.Done()
	all.Wait()
	e := event{Kind: "presence"}
	within(30*time.Second, func() bool {
		e.List = nil
		for subject, data := range t.present.Range {
			if data == "done" {
				e.List = append(e.List, subject.(string))
			}
		}
		return len(e.List) == len(fieldLaptops)-1
	})
	t.say(e)
	time.Sleep(5 * time.Second)
	t.say(event{Kind: "last view", Text: t.m.Text(), End: now()})
}

// startFieldLaptops has each laptop type in each book. Once the run has wound down, finish syncs and closes them.
func (s *trial) startFieldLaptops() (finish func()) {
	var laptops []*client.Laptop
	var all []*fieldTypist
	for i, name := range fieldLaptops {
		typists := map[string]*fieldTypist{}
		for _, book := range fieldBooks {
			typists[book] = &fieldTypist{s: s, name: name, book: book}
		}
		l := must(client.Open(s.Dir+"/laptops/"+name, client.Options{Servers: s.addresses(), Token: s.mint(name, "--write", "*"), Name: name,
			Hooks: func(book string) client.Hooks { return typists[book].hooks() }}))
		for book, t := range typists {
			t.m = must(l.Manuscript(book))
			check(t.m.WaitSynced(timeout(time.Minute)))
			s.clients.Go(t.typeOn)
		}
		if away := []time.Duration{0, 3 * time.Second, 20 * time.Second, 40 * time.Second}[i]; away > 0 {
			s.every(6*time.Second, 1, func() {
				l.SetOffline(true)
				within(away/2+rand.N(away/2), s.windingDown.Load)
				l.SetOffline(false)
				time.Sleep(3 * time.Second)
			})
		}
		laptops, all = append(laptops, l), slices.AppendSeq(all, maps.Values(typists))
	}
	return func() {
		var synced, finished sync.WaitGroup
		synced.Add(len(all))
		for _, t := range all {
			finished.Go(func() { t.finish(&synced) })
		}
		finished.Wait()
		for _, l := range laptops {
			check(l.Close())
		}
	}
}
