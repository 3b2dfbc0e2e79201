//go:build linux

package main

import (
	"context"
	"log"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// A manuscript is a file, the log that its owner would order, and its writer's laptop.
type manuscript struct {
	compactor  *compactor.Compactor
	file       catalog.File
	ledger     *manuscriptlog.Ledger
	tail       manuscriptlog.Segment // that the file lacks
	stage      manuscriptlog.Stage   // at least
	stored     int
	isMeasured bool

	doc    *text.Doc
	author text.Author
	random *rand.Rand
}

// The laptops' ids.
const (
	writer = 1000 + iota
	absentee
)

func newManuscript(content delta.Delta, stage manuscriptlog.Stage) *manuscript {
	h := &host.Host{Env: host.Real(nil), Store: new(store.Memory), Log: slog.Default(), Partitions: 1}
	cfg := compactor.Config{Policy: text.Pinned, EraseWithin: 20 * time.Minute, KeepVersions: versions.DefaultLifetime, Cutters: 1, CutMemory: 4 << 30}
	m := &manuscript{
		compactor: compactor.New(h, cfg, compactor.Metrics{}), file: catalog.FileOf(h.Store, "book"), ledger: manuscriptlog.NewLedger(),
		doc: text.New(), random: rand.New(rand.NewPCG(1, 2)),
	}
	m.author.Replica = m.random.Uint64()
	m.log(manuscriptlog.Entry{Kind: manuscriptlog.Term, Number: m.random.Uint64()})
	m.log(manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: writer, Number: 1})
	m.edit(m.doc.Edit(m.author, content))
	if *image {
		source := delta.Attribute{Type: "atom.src", Value: delta.Quote(blocks.ImageSource([]byte("GIF89a")))}
		m.edit(m.doc.Edit(m.author, delta.Delta{{Retain: m.doc.Len()}, {Insert: "\uFFFC", Attributes: delta.Attributes{source}}}))
	}
	m.cut(false)
	m.cut(false)
	if m.stage = stage; stage != manuscriptlog.Plain && !*alone {
		m.log(manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: absentee, Number: 1, Cut: m.doc.Cut()})
		m.replaceAll(m.doc.Len() / 40) // an eighth of the book
		m.cut(false)
	}
	return m
}

func (m *manuscript) log(e manuscriptlog.Entry) {
	check(m.ledger.Apply(&e))
	m.tail.Add(&e)
}

func (m *manuscript) edit(edits []text.Edit, err error) {
	check(err)
	for some := range slices.Chunk(edits, manuscriptlog.MaxEdits) {
		m.log(manuscriptlog.Entry{Kind: manuscriptlog.Edits, Replica: m.author.Replica, Edits: some})
	}
	for _, e := range edits {
		check(m.doc.Apply(e))
	}
}

// typeSentences types each key by key, over a few letters, within a share of the text.
func (m *manuscript) typeSentences(n int, share float64) {
	const sentence = "and so it was that nobody came to the house again "
	m.author.Generation++
	for range n {
		at := int(float64(m.doc.Len()) * ((1-share)/3 + share*m.random.Float64()))
		m.edit(m.doc.Hide(m.author, at, 2+m.random.IntN(20), text.Claim{}))
		for i := range sentence {
			m.edit(m.doc.Insert(m.author, at+i, sentence[i:i+1]))
		}
	}
}

// replaceAll replaces five letters in so many places, all over the text.
func (m *manuscript) replaceAll(places int) {
	stride := m.doc.Len() / places
	for i := range places {
		at := i*stride + m.random.IntN(stride-5)
		m.edit(m.doc.Hide(m.author, at, 5, text.Claim{}))
		m.edit(m.doc.Insert(m.author, at, "Alice"))
	}
}

// cut takes one, ten minutes after the last, and returns the processor time of the service and of the laptop.
func (m *manuscript) cut(busy bool) (service, laptop time.Duration) {
	m.run(&compactor.Job{}) // the window has reached the file by then
	e := manuscriptlog.Entry{Kind: manuscriptlog.Cut, Policy: text.Pinned, Granted: []int{0}, Time: m.ledger.Newest().Time + 600}
	if e.Shelving.Stage = max(m.stage, m.ledger.Shelving.Stage); e.Shelving.Stage == manuscriptlog.Thin {
		e.Shelving.HotFrom = m.doc.Cut()
	}
	m.log(e)
	job := &compactor.Job{Cut: m.ledger.Index, Loose: busy && !*tight}
	if m.stage >= manuscriptlog.Trailing {
		job.Archived = func() bool { return true }
	}
	began := processorTime()
	if m.isMeasured {
		pprof.Do(context.Background(), pprof.Labels("part", "busy"), func(context.Context) { m.run(job) })
	} else {
		m.run(job)
	}
	service = processorTime() - began
	digest := get(m.doc.CompactBy(manuscriptlog.State{Ledger: m.ledger}.CutRule(&e)))
	if laptop = processorTime() - began - service; digest != job.Seal.Digest {
		log.Fatal("the laptop and the service disagree")
	}
	m.log(job.Seal)
	m.log(manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: m.author.Replica, Cut: m.doc.Cut()})
	return service, laptop
}

func (m *manuscript) run(job *compactor.Job) {
	job.Pool, job.File, job.Ledger, job.Tail = m.compactor.Quick, m.file, m.ledger.Clone(), m.tail
	check(m.compactor.Run(job))
	m.stored, m.tail = job.Head.Stored, manuscriptlog.Segment{After: m.ledger.Index, Last: m.ledger.Index}
}
