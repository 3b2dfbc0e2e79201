package attack

import (
	"flag"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

var full = flag.Bool("full", false, "play every attack at full size, which takes a few gigabytes")

// play times nothing unless it is verbose. Each plan below is so large that quadratic work would take many minutes.
func play(t *testing.T, plan Plan) Result {
	t.Helper()
	start := time.Now()
	r, err := Play(plan, Options{Clock: func() time.Duration { return time.Since(start) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d edits in %d kB, charged %v: following %v, reading %v, cutting %v; %d MB held, %d allocated",
		r.Edits, r.Bytes/1000, r.Charged, r.Following, r.Reading, r.Cutting, r.Held/1e6, r.Allocated/1e6)
	return r
}

func playAll(t *testing.T, plan Plan, allocatedPerByte uint64) Result {
	t.Helper()
	r, edits := play(t, plan), 0
	for _, phase := range plan {
		edits += phase.Count
	}
	if r.Edits != edits {
		t.Fatalf("only %d of %d edits were logged: %v", r.Edits, edits, r.Refusal)
	}
	if r.Allocated > allocatedPerByte*uint64(r.Bytes) {
		t.Errorf("%d bytes made it allocate %d", r.Bytes, r.Allocated)
	}
	return r
}

var (
	oneLetterRuns    = Phase{Count: 100_000}
	interleavedRuns  = Phase{Count: 100_000, Place: Onwards, PerPush: 1, Turns: 1}
	numberedLetters  = Phase{Count: 100_000, CutAfter: true, Stay: 1} // the pin keeps them apart
	deleteEverything = Phase{Kind: text.Delete, Count: 200_000, Place: Whole}
)

func with(p Phase, change func(*Phase)) Phase {
	change(&p)
	return p
}

func TestDeletingWhatIsDead(t *testing.T) {
	for name, plan := range map[string]Plan{
		"by stamp":       {oneLetterRuns, deleteEverything},
		"by number":      {numberedLetters, with(deleteEverything, func(p *Phase) { p.ByNumber, p.Writer = true, 1 })},
		"interleaved":    {interleavedRuns, deleteEverything},
		"shifting ends":  {oneLetterRuns, with(deleteEverything, func(p *Phase) { p.Place = Inwards })},
		"one name wrong": {numberedLetters, with(deleteEverything, func(p *Phase) { p.ByNumber, p.Writer, p.Place = true, 1, Beyond })},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != "by stamp" {
				t.Skip()
			}
			playAll(t, plan, 500)
		})
	}
}

func TestMarkingALongRangeOverAndOver(t *testing.T) {
	r := playAll(t, Plan{{Count: 50_000}, {Kind: text.Mark, Count: 50_001, Place: Whole, Values: Alternating}}, 1000)
	if len(r.Shown) > 2 || r.Shown[0].Attributes.Get("bold", "") != "true" {
		t.Errorf("it reads as %d pieces, the first with %v", len(r.Shown), r.Shown[0].Attributes)
	}
}

func TestALongMarkIsChargedForTheWholeText(t *testing.T) {
	marks := Phase{Kind: text.Mark, Count: 10, PerPush: 1, Place: Whole, Values: Alternating}
	small, large := play(t, Plan{{Count: 10}, marks}), play(t, Plan{{Count: 10_000}, marks})
	typing := play(t, Plan{{Count: 10_000}})
	if extra := large.Charged - typing.Charged; extra < 50*small.Charged {
		t.Errorf("ten marks are charged %v on a large text, and %v with a small one", extra, small.Charged)
	}
}

func TestCommentsThatAllOverlap(t *testing.T) {
	for name, marks := range map[string]Phase{
		"inwards": {Place: Inwards, Keys: Comments}, "outwards": {Place: Outwards, Keys: Comments},
		"sliding": {Place: Sliding, Keys: Comments}, "of many types": {Place: Inwards, Keys: Types},
	} {
		t.Run(name, func(t *testing.T) {
			n := 3000
			if *full || name == "outwards" && !testing.Short() {
				n = 12_000
			}
			marks.Kind, marks.Count = text.Mark, n
			r := playAll(t, Plan{{Count: 1, Size: 2*n - 1}, marks}, 10_000)
			if r.Marks != n || r.Held > 1000*uint64(r.Bytes) {
				t.Errorf("the laptop lists %d marks, and %d bytes are held", r.Marks, r.Held)
			}
			for _, op := range r.Shown {
				if len(op.Attributes) > text.UsualMarkLimit {
					t.Fatalf("it shows %d marks at once", len(op.Attributes))
				}
			}
		})
	}
}

func TestALaptopWithNoLimitSyncsInProportion(t *testing.T) {
	const n = 6000
	nested := Phase{Kind: text.Mark, Count: n, Place: Outwards, Keys: Comments, CutAfter: true}
	r, err := Play(Plan{{Count: 1, Size: 2*n - 1}, nested}, Options{Exact: true})
	if err != nil || r.Marks != n || r.Allocated > 10_000*uint64(r.Bytes) {
		t.Errorf("it lists %d marks, and %d bytes made it allocate %d: %v", r.Marks, r.Bytes, r.Allocated, err)
	}
}

func TestInsertsThatPassManySiblings(t *testing.T) {
	playAll(t, Plan{{Count: 100_000, Rises: true}, {Count: 100_000, Writer: 1}}, 1000)
}

func TestTypingUnderManyMarks(t *testing.T) {
	playAll(t, Plan{
		{Count: 1, Size: 9},
		{Kind: text.Mark, Count: 20_000, Place: Whole, Keys: Comments, Values: Alternating},
		{Count: 20_000, Place: Stride},
	}, 2000)
}

func TestOneLetterRunsFillAManuscript(t *testing.T) {
	if !*full {
		t.Skip("it needs -full")
	}
	var plan Plan
	for range 13 {
		plan = append(plan, Phase{Count: 1_000_000, Writer: 1, CutAfter: true, Stay: Writers})
	}
	r := play(t, plan)
	if r.Refusal == nil || r.Refusal.Code != protocol.TooLarge || r.Edits > manuscriptlog.MaxWeight/text.RunWeight {
		t.Errorf("%d runs were taken, and then: %v", r.Edits, r.Refusal)
	}
}
