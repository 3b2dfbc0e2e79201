package replica

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Release 1.1 mended a tie by changing its outbox. The disks are of such laptops, with the service as it was then.
func TestAnOutboxWithASwappedPassageStillMerges(t *testing.T) {
	file, err := os.ReadFile("testdata/swapped-outboxes-1.1.jsonl")
	if err != nil || len(file) == 0 {
		t.Fatal("there are no samples: ", err)
	}
	for line := range strings.Lines(string(file)) {
		var sample struct {
			Name    string
			Disk    [][]byte
			Archive []byte
			Reads   delta.Delta
		}
		s := &scene{TB: t}
		s.ok(json.Unmarshal([]byte(line), &sample))
		storedLog, err := manuscriptlog.DecodeStoredLog(sample.Archive)
		s.ok(err)
		s.service, err = service.New(text.Pinned, storedLog, 2)
		s.ok(err)
		s.bob, s.ann = s.open(8, sample.Disk), s.open(9, nil)
		s.bob.options.OnNotice = func(n Notice) { t.Errorf("%s: Bob is told: %s", sample.Name, n.Reason) }
		s.ok(s.sync(s.bob))
		s.ok(s.sync(s.ann))
		if got := s.ann.Doc().Delta(); !s.bob.Status().Settled || !got.Equal(sample.Reads) {
			t.Errorf("%s: a newcomer reads %v, not %v", sample.Name, got, sample.Reads)
		}
	}
}

// The owner would refuse the move, and all of the laptop's later edits would wait behind it.
func TestALaptopThatMayOnlyAddMendsNoTie(t *testing.T) {
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	s.ann, s.bob = s.open(1, nil), s.open(2, nil)
	s.ok(s.sync(s.ann))
	s.save(s.ann, "\nOne")
	s.ok(s.sync(s.bob))
	s.bob.link.Close()
	s.ok(s.service.Cut())
	s.ok(s.sync(s.ann))
	_, err = s.bob.Insert(4, " more")
	s.ok(err)
	_, err = s.ann.Insert(4, "\nTwo")
	s.ok(err)
	s.ok(s.sync(s.ann))

	s.bob.link = s.service.ConnectAdder()
	s.bob.Reset()
	s.ok(s.sync(s.bob))
	if status := s.bob.Status(); !status.Settled || s.bob.Doc().Text() != "\nOne\nTwo more" {
		t.Errorf("he reads %q, with %+v", s.bob.Doc().Text(), status)
	}
}

// assertPassagesStayWhole has Ann, online, type "2" at the start, then words at a block's end, and then "1" before the
// "2". Bob types at the start meanwhile, and she hears nothing of him.
func assertPassagesStayWhole(t *testing.T, begin func(*scene)) {
	for seed := range uint64(8) {
		s := &scene{TB: t}
		var err error
		s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
		s.ok(err)
		s.ann, s.bob = s.open(2*seed+1, nil), s.open(2*seed+2, nil)
		s.sync(s.ann)
		s.sync(s.bob)
		begin(s)
		_, err = s.bob.Insert(0, "BOB")
		s.ok(err)
		s.save(s.ann, "2\n")
		_, err = s.ann.Insert(1, " words")
		s.ok(err)
		s.sync(s.ann)
		s.save(s.ann, "1")
		if s.sync(s.bob); !strings.Contains(s.bob.Doc().Text(), "12 words") {
			t.Fatalf("seed %d: it reads %q", seed, s.bob.Doc().Text())
		}
	}
}

func TestWordsAtABlocksEndDoNotSplitTheirWritersPassage(t *testing.T) {
	assertPassagesStayWhole(t, func(s *scene) {
		s.save(s.ann, "One")
		s.sync(s.bob)
	})
}

func TestWordsAtABlocksEndDoNotSplitAManuscriptsFirstPassage(t *testing.T) {
	assertPassagesStayWhole(t, func(*scene) {})
}
