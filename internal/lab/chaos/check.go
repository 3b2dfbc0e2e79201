//go:build linux

package chaos

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/replay"
)

// A verdict counts what a record holds, and how often it breaks a promise.
type verdict struct {
	Edits    int `json:"edits"`
	Unacked  int `json:"died_unacknowledged"` // with their process, which is allowed
	Late     int `json:"logged_after_a_missed_cut"`
	Cuts     int `json:"cuts"`
	Readings int `json:"readings"`
	Lost     int `json:"lost"`    // promises 1 and 5
	Wrong    int `json:"wrong"`   // promises 2 and 3
	Doubled  int `json:"doubled"` //
	Refused  int `json:"refused"` // promise 4; a fallback or an alarm counts too

	examples []error
}

func (v *verdict) blame(count *int, doc, format string, args ...any) {
	if *count++; len(v.examples) < 3 {
		v.examples = append(v.examples, fmt.Errorf("%s: %s", doc, fmt.Sprintf(format, args...)))
	}
}

func (v *verdict) add(w verdict) {
	v.Edits, v.Unacked, v.Late, v.Cuts = v.Edits+w.Edits, v.Unacked+w.Unacked, v.Late+w.Late, v.Cuts+w.Cuts
	v.Readings, v.Lost, v.Wrong = v.Readings+w.Readings, v.Lost+w.Lost, v.Wrong+w.Wrong
	v.Doubled, v.Refused = v.Doubled+w.Doubled, v.Refused+w.Refused
	if len(v.examples) < 20 {
		v.examples = append(v.examples, w.examples...)
	}
}

// A runLine is a line of the record, and which run of a process wrote it.
type runLine struct {
	run  int
	line []byte
}

// check judges the record in a directory. It uses the never-compacted replay, and nothing of the engine.
// The disaster is nil unless the cluster was restored.
func check(dir string, d *disaster) (total verdict, err error) {
	files, err := recordFiles(dir)
	if err != nil {
		return total, err
	}
	docs := map[string][]runLine{}
	for run, name := range files {
		data, err := os.ReadFile(name)
		if err != nil {
			return total, err
		}
		data = data[:bytes.LastIndexByte(data, '\n')+1] // a kill can tear the last line, of which nothing came
		err = jsonl.Each(bytes.NewReader(data), func(line []byte) error {
			doc, _, _ := bytes.Cut(line, []byte(`,"by"`))
			docs[string(doc)] = append(docs[string(doc)], runLine{run, bytes.Clone(line)})
			return nil
		})
		if err != nil {
			return total, err
		}
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	places := make(chan bool, runtime.GOMAXPROCS(0))
	for _, lines := range docs {
		places <- true
		all.Go(func() {
			v, failed := checkManuscript(lines, d)
			mu.Lock()
			defer mu.Unlock()
			total.add(v)
			err = cmp.Or(err, failed)
			<-places
		})
	}
	all.Wait()
	return total, errors.Join(append(total.examples, err)...)
}

// A fate is what became of one edit.
type fate struct {
	line          *replay.Line
	acked, logged bool
	window        uint32
	index         uint64 // of its entry, if the witness saw it
	inLostLog     bool   // somebody heard of it before a restore
}

// A story is one manuscript's record.
type story struct {
	verdict
	doc      string
	fates    map[replay.Stamp]*fate
	readings []event

	disaster   *disaster
	typedWords []string        // that a browser acknowledged
	pushedText strings.Builder // all that it sent
}

func checkManuscript(lines []runLine, d *disaster) (verdict, error) {
	s := story{fates: map[replay.Stamp]*fate{}, disaster: d}
	if err := s.read(lines); err != nil {
		return s.verdict, err
	}
	var log []*fate
	for id, f := range s.fates {
		switch {
		case f.line == nil:
			s.blame(&s.Wrong, s.doc, "the log has %v, which nobody made", id)
		case f.logged:
			log = append(log, f)
		case f.acked || f.index > 0:
			s.blame(&s.Lost, s.doc, "%s's edit %v was acknowledged or delivered, but is not in the log", f.line.By, id)
		default:
			s.Unacked++
		}
	}
	// An edit outranks all that it names, so within a window the order of stamps is a causal one.
	slices.SortFunc(log, func(a, b *fate) int {
		return cmp.Or(cmp.Compare(a.window, b.window), slices.Compare(a.line.ID[:], b.line.ID[:]))
	})
	history, streams := replay.History{}, map[string][]replay.Stamp{}
	for _, f := range log {
		for ; s.Cuts < int(f.window); s.Cuts++ {
			// Only a browser hides text, and its run is over long before the ten minutes after which a cut could close that.
			if err := history.Add(&replay.Line{Doc: s.doc, Op: "cut", Cut: uint64(s.Cuts + 1), Early: true}); err != nil {
				return s.verdict, err
			}
		}
		if err := history.Add(f.line); err != nil {
			return s.verdict, err
		}
		if s.Edits++; f.line.ID[0] < uint64(f.window) {
			s.Late++
		}
		streams[f.line.By] = append(streams[f.line.By], f.line.ID)
	}
	for _, why := range history.Doc(s.doc).Invalid() {
		s.blame(&s.Lost, s.doc, "a logged edit did nothing: %v", why)
	}
	if d != nil {
		s.checkRecovery(log)
	}
	err := s.compare(history, streams)
	return s.verdict, err
}

func (s *story) fate(id replay.Stamp) *fate {
	if s.fates[id] == nil {
		s.fates[id] = new(fate)
	}
	return s.fates[id]
}

func (s *story) read(lines []runLine) error {
	type writer struct {
		run int
		by  string
	}
	unacked, entries := map[writer][]event{}, map[uint64][]replay.Stamp{}
	for _, l := range lines {
		var e event
		if err := json.Unmarshal(l.line, &e); err != nil {
			return err
		}
		w := writer{l.run, e.By}
		if s.doc = e.Doc; s.disaster != nil && (e.Is == logged || e.Is == received) {
			s.place(e)
			continue
		}
		switch e.Is {
		case pushed:
			s.takePushed(e)
		case typed:
			s.typedWords = append(s.typedWords, e.Reason)
		case made:
			if s.fate(e.Edit.ID).line != nil {
				s.blame(&s.Doubled, s.doc, "two edits have the stamp %v", e.Edit.ID)
			}
			s.fate(e.Edit.ID).line, unacked[w] = e.Edit, append(unacked[w], e)
		case acked:
			for ; len(unacked[w]) > 0 && unacked[w][0].Action <= e.Action; unacked[w] = unacked[w][1:] {
				s.fate(unacked[w][0].Edit.ID).acked = true
			}
		case logged:
			f := s.fate(e.IDs[0])
			if f.logged && f.window != e.Window {
				s.blame(&s.Doubled, s.doc, "%v is in windows %d and %d", e.IDs[0], f.window, e.Window)
			}
			f.logged, f.window = true, e.Window
		case received:
			if before, ok := entries[e.Index]; ok && !slices.Equal(before, e.IDs) {
				s.blame(&s.Wrong, s.doc, "entry %d held %v, and then %v", e.Index, before, e.IDs)
			}
			entries[e.Index] = e.IDs
		case read, final:
			s.readings = append(s.readings, e)
		default:
			s.blame(&s.Refused, s.doc, "%s: %s", e.By, e.Reason)
		}
	}
	for index, ids := range entries {
		for _, id := range ids {
			if before := s.fate(id).index; before > 0 {
				s.blame(&s.Doubled, s.doc, "%v is in entries %d and %d", id, before, index)
			}
			s.fate(id).index = index
		}
	}
	return nil
}

// compare checks each reading against the replay of the edits that its reader held. A final one must hold them all.
func (s *story) compare(history replay.History, streams map[string][]replay.Stamp) error {
	var lines bytes.Buffer
	finals := map[string]bool{}
	for _, e := range s.readings {
		if len(e.IDs) > 0 && !s.fate(e.IDs[0]).logged {
			continue // it showed an edit that died unacknowledged, or was counted as lost
		}
		has := map[string]int{}
		for by, ids := range streams {
			upto := e.Upto[by]
			if has[by] = len(ids); e.Is == read {
				has[by] = sort.Search(len(ids), func(i int) bool { return slices.Compare(ids[i][:], upto[:]) > 0 })
			}
		}
		if e.Is == final {
			finals[e.By] = true
		}
		if err := json.MarshalWrite(&lines, map[string]any{"op": "read", "doc": s.doc, "by": e.By, "has": has, "delta": e.Delta}); err != nil {
			return err
		}
		lines.WriteByte('\n')
	}
	readers := writers + 1
	if s.disaster != nil {
		readers = s.disaster.recovered[s.doc].readers
	}
	if len(finals) != readers {
		s.blame(&s.Wrong, s.doc, "only %v have a final reading", slices.Sorted(maps.Keys(finals)))
	}
	report, err := history.Verify(&lines)
	s.Readings = report.Reads
	for _, why := range report.Wrong {
		s.blame(&s.Wrong, s.doc, "%v", why)
	}
	return err
}
