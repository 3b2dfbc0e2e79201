package owner

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A backedUpBook plays what experiments/archivepins leaves out, on the real ledger: backup files beside the archive, requests
// that come late, several laptops, and a name that is deleted and made again. It knows by itself what each restore would need.
type backedUpBook struct {
	*Owner
	restores map[uint64]uint32 // for each live point, the newest cut of what would be restored
	reading  uint64            // the point of a file that has yet to read the book, or 0
	requests []uint64          // to pin again; each may arrive at any time, and often
	offers   []uint32          // the newest cuts of the states of laptops that have left
}

func (b *backedUpBook) newest() uint32 { return b.ledger.Newest().Cut }

func (b *backedUpBook) step(r *rand.Rand) string {
	l, laptop := b.ledger, 1<<40+r.Uint64N(3)
	switch n := r.IntN(20); {
	case n < 5:
		b.Cut(text.Pinned, 0)
		b.append(&manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: l.Checkpoint})
		return "cut"
	case n < 8 && len(*b.host.BackupPoints) < 5:
		point := manuscriptlog.BackupPoint{ID: manuscriptlog.BackupPointID(r.Uint64()), Archive: b.reading != 0 || r.IntN(2) == 0}
		*b.host.BackupPoints, b.restores[point.ID] = append(*b.host.BackupPoints, point), b.newest()
		if !point.Archive {
			b.reading = point.ID
		}
		return "mark"
	case n < 10 && len(*b.host.BackupPoints) > 0:
		i := r.IntN(len(*b.host.BackupPoints))
		if delete(b.restores, (*b.host.BackupPoints)[i].ID); b.reading == (*b.host.BackupPoints)[i].ID {
			b.reading = 0
		}
		*b.host.BackupPoints = slices.Delete(*b.host.BackupPoints, i, i+1)
		return "release"
	case n < 13 && b.reading != 0 && l.IsPinnedBy(b.reading):
		b.restores[b.reading], b.reading = b.newest(), 0
		return "read"
	case n < 13 && b.reading != 0:
		b.requests = append(b.requests, l.PinRequest(b.reading))
		return "ask to pin again"
	case n < 16 && len(b.requests) > 0:
		if request := b.requests[r.IntN(len(b.requests))]; b.PinAgain(request) && request == l.PinRequest(b.reading) {
			b.restores[b.reading] = b.newest()
			return "pin again"
		}
		return "a request comes late"
	case n == 16:
		b.Erase(false)
		b.Create()
		b.append(&manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: l.Checkpoint})
		for point := range b.restores {
			b.restores[point] = 0
		}
		b.offers = nil
		return "make again"
	case n == 17 && !l.Member(laptop).Gone():
		b.offers = append(b.offers, l.Member(laptop).Oldest())
		b.takeOverPins(*l.Member(laptop), 0)
		b.log(&manuscriptlog.Entry{Kind: manuscriptlog.Leave, Member: l.Find(laptop)})
		return "leave"
	}
	b.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: laptop, Cut: b.newest()})
	return "catch up"
}

// needed returns the cuts that must be kept.
func (b *backedUpBook) needed() []uint32 {
	cuts := slices.AppendSeq([]uint32{b.newest()}, maps.Values(b.restores))
	oldest := slices.Min(cuts)
	cuts = append(cuts, slices.DeleteFunc(slices.Clone(b.offers), func(cut uint32) bool { return cut <= oldest })...)
	for _, m := range b.ledger.Members {
		if m.IsLaptop() && !m.Gone() {
			cuts = append(cuts, m.Oldest())
		}
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

func TestACutKeepsAllThatSomeRestoreNeedsAndNoMore(t *testing.T) {
	t.Parallel()
	taken := map[string]bool{}
	for seed := range uint64(2000) {
		o, _ := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, newHost())
		b, r, story := &backedUpBook{Owner: o, restores: map[uint64]uint32{}}, rand.New(rand.NewPCG(seed, 0)), []string{}
		for range 60 {
			what := b.step(r)
			story, taken[what] = append(story, what), true
			needed, kept := b.needed(), o.ledger.Kept()
			isDropped := func(cut uint32) bool { return !slices.Contains(kept, cut) }
			if slices.ContainsFunc(needed, isDropped) || what == "cut" && !slices.Equal(needed, kept) {
				t.Fatalf("the cuts %v are kept, and %v are needed, after %q", kept, needed, story)
			}
		}
	}
	if len(taken) != 10 {
		t.Errorf("only these steps were taken: %v", taken)
	}
}
