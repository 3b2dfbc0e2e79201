package load

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Books is the workload of a large publisher: real books, mostly read, with very uneven traffic. bench/books.md describes it.
type Books struct {
	Prefix   string // of every manuscript's name
	Seed     uint64
	Duration time.Duration
	Scale    float64 // the share of the target that is played
	Length   float64 // of the books, as a share of their real length; only tests have less than 1

	ReplaceShare float64       // of the edits: those that come from find-and-replace
	EraseWithin  time.Duration // the cluster's setting

	BurstAt, ReconnectAt time.Duration   // 0 for never
	FaultAt              []time.Duration // when somebody else will break the cluster

	docs []bookPlan
}

// The target, which is a Scale of 1.
const (
	targetLaptops = 300_000
	targetDocs    = 100_000
	targetBooks   = 10_000
	targetMarked  = 500
	targetCrowds  = 10
	targetRate    = 250_000

	shortestBook, longestBook = 250_000, 2_000_000 // characters
	visibleMarks              = 250_000            // in a marked book

	burstFactor = 1.75
	burstFor    = 10 * time.Second
	upsetFor    = time.Minute // after a fault or the reconnection, by when all must be back
)

// The rest of the mix, which the target leaves open.
const (
	charactersPerMark = 120 // in a book that is not marked
	crowdPace         = 4   // keystrokes a second, of a writer in a crowd
	fastestPace       = 10
	travellerPace     = 0.2
	travelledShare    = 0.1   // of the books: those with laptops that are mostly away
	fullShare         = 0.003 // of the manuscripts: those whose laptops are the real client
)

// A bookPlan is one open manuscript, which need not be a book.
type bookPlan struct {
	docPlan
	marks    int
	marked   bool    // all of them are visible
	revising float64 // its share of the replacements and moves, against the others'
}

func (b *Books) scaled(target int) int { return max(1, int(math.Round(b.Scale*float64(target)))) }

// isCalm reports whether a time is clear of the faults and the reconnection. What is in flight at their start is not.
func (b *Books) isCalm(t time.Duration) bool {
	upsets := func(at time.Duration) bool { return at > 0 && t >= at-time.Second && t < at+upsetFor }
	return b != nil && !upsets(b.ReconnectAt) && !slices.ContainsFunc(b.FaultAt, upsets)
}

// between draws a number whose logarithm is uniform.
func between(rng *rand.Rand, least, most float64) int {
	return int(least * math.Pow(most/least, rng.Float64()))
}

// Plan checks the options and draws the manuscripts. Every shard draws the same ones.
func (b *Books) Plan() error {
	if !(b.Scale >= 0.0002 && b.Scale <= 100 && b.ReplaceShare >= 0 && b.ReplaceShare <= 0.9) || b.EraseWithin <= 0 || b.Duration <= 0 {
		return errors.New("the workload needs a scale from 0.0002 to 100, a share of replacements up to 0.9, and positive times")
	}
	rng := rand.New(rand.NewPCG(b.Seed, 0))
	b.docs = make([]bookPlan, b.scaled(targetDocs))
	crowds := b.scaled(targetCrowds)
	b.planAudiences(rng, crowds)
	b.planTexts(rng, crowds)
	b.planPaces(rng, crowds)

	order := make([]*bookPlan, len(b.docs))
	for i := range order {
		order[i] = &b.docs[i]
	}
	order = slices.DeleteFunc(order, func(p *bookPlan) bool { return len(p.writers)+p.watchers == 1 }) // nobody waits there
	slices.SortStableFunc(order, func(p, q *bookPlan) int { return cmp.Compare(q.weight(), p.weight()) })
	for _, p := range order[:min(busiest, len(order))] {
		p.busy = true
	}
	return nil
}

// planAudiences seats the laptops: first the crowds, and then the others by a power law, from the largest audience down.
func (b *Books) planAudiences(rng *rand.Rand, crowds int) {
	const exponent = 1.4
	left, largest := b.scaled(targetLaptops), min(crowdSize, b.scaled(targetLaptops)/10)
	audiences := make([]int, len(b.docs))
	for i := range audiences {
		if audiences[i] = largest; i >= crowds {
			rank := (float64(i) + 0.5) / float64(len(b.docs))
			audiences[i] = min(largest, int(math.Pow(rank, -1/exponent)))
		}
		left -= audiences[i]
	}
	for ; left > 0; left-- {
		audiences[crowds+rng.IntN(len(audiences)-crowds)]++
	}
	for i, n := range audiences {
		writers := min(n, 1+rng.IntN(2)+n/50)
		if i < crowds {
			writers = n / 3
		}
		b.docs[i].writers, b.docs[i].watchers = make([]float64, writers), n-writers
	}
}

// planTexts makes books of the crowded manuscripts and of others at random. The second crowd has a marked one.
func (b *Books) planTexts(rng *rand.Rand, crowds int) {
	order := make([]int, len(b.docs))
	for i := range order {
		order[i] = i
	}
	others := order[crowds:]
	rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	books, marked := b.scaled(targetBooks), b.scaled(targetMarked)
	for rank, i := range order {
		p := &b.docs[i]
		p.light, p.revising = true, math.Exp(rng.NormFloat64())
		if p.full = rank < books; !p.full {
			p.size = between(rng, 500, 50_000)
			p.marks, p.revising = p.size/1000, 0
		} else {
			p.size = between(rng, b.Length*shortestBook, b.Length*longestBook)
			p.marks = p.size / charactersPerMark
			if p.marked = rank%(books/marked) == 1; p.marked {
				p.marks = int(b.Length * visibleMarks)
			}
			if rank == 0 || rng.Float64() < travelledShare {
				p.away = 1 + rng.IntN(3)
			}
		}
		if every := int(math.Round(1 / fullShare)); rank%every == (books-1)%every && rank >= crowds && !p.marked {
			p.light = len(p.writers)+p.watchers > 2*mostWriters
		}
	}
}

// planPaces shares the keystrokes among the writers. Outside the crowds, a tenth of them make about half.
func (b *Books) planPaces(rng *rand.Rand, crowds int) {
	rate := b.Scale * targetRate * (1 - b.ReplaceShare)
	left := rate
	var paces []*float64
	for i := range b.docs {
		p := &b.docs[i]
		left -= travellerPace * float64(p.away)
		for j := range p.writers {
			if i < crowds {
				p.writers[j] = min(crowdPace, rate/4/float64(crowds*len(p.writers)))
				left -= p.writers[j]
			} else {
				p.writers[j], paces = math.Exp(1.5*rng.NormFloat64()), append(paces, &p.writers[j])
			}
		}
	}
	for range 30 { // what the fastest cannot type goes to the others
		sum := 0.0
		for _, pace := range paces {
			*pace = min(*pace, fastestPace)
			sum += *pace
		}
		for _, pace := range paces {
			*pace *= left / sum
		}
	}
}

// Size returns how many laptops a shard has.
func (b *Books) Size(shard Shard) (n int) {
	for i := range b.docs {
		if p := &b.docs[i]; shard.has(i) {
			n += len(p.writers) + p.watchers + p.away
		}
	}
	return n
}
