// Package book makes up the editing history of one book, as a stepped script (see bench/workloads.md).
//
// Five laptops take turns. Each syncs before and after its turn, so every position is exact. The text grows to full
// length in the first fifth of the history and is then revised at a steady length.
//
// The same options always give the same script. Text edits, marks and the away laptop draw on separate random
// streams, so Visible, Away and Cuts do not change what the five laptops type.
package book

import (
	"bytes"
	"compress/bzip2"
	_ "embed"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"sync"

	"github.com/stetsync/stet/internal/lab/script"
)

// Options say which history to make.
type Options struct {
	Seed    uint64
	Scale   float64 // 1 is 600,000 live characters, 9,000,000 typed and 250,000 mark steps
	Visible bool    // every mark is on text that survives; otherwise marks come and go with the text
	Away    bool    // one more laptop edits offline, from the time the text is full length until the end
	Cuts    int     // spread evenly over the history, besides the three at the end
	Corpus  string  // the text to model the prose on; by default Newton's Opticks

	// Rest adds two cuts to the three at the end. Only then have the last deletions, which can be undone for three, left no trace.
	Rest bool
}

// The manuscript at scale 1.
const (
	fullLength = 600_000   // live characters at the end
	fullTyped  = 9_000_000 // characters ever typed
	fullMarks  = 250_000   // mark and unmark steps
	fullAway   = 2_000     // steps that the away laptop takes offline

	growthShare = 0.18 // the part of the history in which the text grows
)

// Away is the laptop that edits offline.
const Away = "away"

// Writers are the laptops that take turns.
var Writers = []string{"ada", "ben", "cho", "dev", "eve"}

// Independent random streams under one seed.
const (
	streamText = iota
	streamMarks
	streamAway
)

type config struct {
	seed                             uint64
	length, typed, marks, away, cuts int
	visible, rest                    bool
	prose                            *prose
}

func (c config) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(c.seed, stream)) }

// opticks is the fourth edition (1730) of Isaac Newton's Opticks, which is in the public domain.
//
//go:embed opticks.txt.bz2
var opticks []byte

var defaultProse = sync.OnceValue(func() *prose {
	corpus, _ := io.ReadAll(bzip2.NewReader(bytes.NewReader(opticks))) // a test pins what comes of it
	return newProse(string(corpus))
})

// Steps returns the script, which is made as it is read.
func Steps(o Options) (iter.Seq[script.Step], error) {
	if !(o.Scale >= 0.001 && o.Scale <= 100) || o.Cuts < 0 {
		return nil, errors.New("the scale must be from 0.001 to 100, and the cuts 0 or more")
	}
	scaled := func(n int) int { return int(float64(n)*o.Scale + 0.5) }
	c := config{
		seed: o.Seed, length: scaled(fullLength), typed: scaled(fullTyped), marks: scaled(fullMarks),
		cuts: o.Cuts, visible: o.Visible, rest: o.Rest,
	}
	if o.Corpus == "" {
		c.prose = defaultProse()
	} else if c.prose = newProse(o.Corpus); len(c.prose.words) < 100 {
		return nil, errors.New("the corpus needs at least 100 words")
	}
	if o.Away {
		c.away = max(50, scaled(fullAway))
	}
	return func(yield func(script.Step) bool) {
		var plan []plannedMark
		if c.visible {
			// Rehearse the history to learn which characters survive.
			rehearsal := c
			rehearsal.away = 0
			plan = planVisibleMarks(c, play(rehearsal, nil, &output{yield: func(script.Step) bool { return true }}))
		}
		play(c, plan, &output{yield: yield})
	}, nil
}

// An output hands steps to the script's reader.
type output struct {
	yield     func(script.Step) bool
	stopped   bool // the reader wants no more
	awayEdits int
}

func (o *output) emit(s script.Step) {
	if s.By == Away && s.IsEdit() {
		o.awayEdits++
	}
	s.Doc = script.DefaultDoc
	o.stopped = o.stopped || !o.yield(s)
}

func (o *output) sync(laptop string) { o.emit(script.Step{Op: script.Sync, By: laptop}) }
