package text

import (
	"math"

	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/timeslice"
)

// The columns of a batch. README.md describes them.
const (
	batchHeader = iota
	batchShape
	batchWriter
	batchEra
	batchTick
	batchForm
	batchNumber
	batchEraBack
	batchBack
	batchSize
	batchText
	batchSpans
	batchLength
	batchType
	batchName
	batchSince
	batchValue
	batchColumns
)

// An edit's shape says which of its fields are stored. Twice the shape, plus 1 if the edit does not simply follow the
// one before, starts each edit.
const (
	shapeInsert = iota
	shapeDelete
	shapeMark
	shapeThrough
	shapeAny // every field of those: a batch carries even a malformed edit unchanged, for Apply to judge
	shapeAll // and the fields of a Move, a Hide and a Keep
)

// The forms of a name.
const (
	formEdge     = iota
	formNumber   // relative to the last number
	formPrevious // the writer's last tick
	formOwn      // another tick of the same writer
	formStamp
	formBoth
)

// What decoding allocates at most, in bytes, for each thing that a batch counts.
const (
	editMemory  = 320
	spanMemory  = 40
	rangeMemory = 96
	stampMemory = 24
)

// A writer is a replica under one cut.
type writer struct {
	cut     uint32
	replica uint64
}

// A batchContext is what both ends know from the edits so far. Differences wrap around.
type batchContext struct {
	writers    dictionary[writer]
	last       []Stamp // by writer: the last that it has used, which its next edit and names of its text are relative to
	current    int     // the writer of the current edit
	era        uint32  // of the current edit
	replicaIDs replicas
	kinds      dictionary[string]
	number     uint32
}

// lastStampOf returns the last stamp of the writer with the given index, which may have just been spelled out.
func (b *batchContext) lastStampOf(index int) *Stamp {
	if index == len(b.last) {
		w := b.writers.values[index]
		b.last = append(b.last, Stamp{Cut: w.cut, Era: b.era, Replica: w.replica})
	}
	return &b.last[index]
}

// following returns the stamp of an edit that simply follows the one before. The first edit cannot.
func (b *batchContext) following() (_ Stamp, ok bool) {
	if len(b.last) == 0 {
		return Stamp{}, false
	}
	next := b.last[b.current]
	next.Tick++
	return next, true
}

func shapeOf(e *Edit) uint64 {
	marks := e.Through || e.End != (Name{}) || e.Key != (Key{}) || e.Value != ""
	switch {
	case e.Claim != (Claim{}) || e.Undoes != 0 || e.Generation != 0 || len(e.Ranges) > 0 || len(e.Seen) > 0:
		return shapeAll
	case e.Kind == Insert && !marks && len(e.Spans) == 0:
		return shapeInsert
	case e.Kind == Delete && !marks && e.Text == "" && e.At == (Name{}):
		return shapeDelete
	case e.Kind != Mark || e.Text != "" || len(e.Spans) > 0:
		return shapeAny
	case e.Through:
		return shapeThrough
	}
	return shapeMark
}

type batchEncoder struct {
	table
	batchContext
}

// EncodeBatch returns edits, of any replicas and cuts, as bytes for DecodeBatch.
func EncodeBatch(edits []Edit) []byte {
	b := batchEncoder{table: table{columns: []column{make(column, 0, 64)}}}
	if len(edits) >= 100 {
		b.columns = make([]column, batchColumns)
	}
	spans := 0
	for i := range edits {
		spans += len(edits[i].Spans)
	}
	b.count(batchHeader, len(edits), editMemory)
	b.count(batchHeader, spans, spanMemory)
	for i := range edits {
		b.edit(&edits[i])
	}
	return b.seal(batchV2, compress.Quickly)
}

func (b *batchEncoder) edit(e *Edit) {
	shape := shapeOf(e)
	if next, ok := b.following(); ok && e.Stamp == next {
		b.at(batchShape).uint(2 * shape)
	} else {
		b.at(batchShape).uint(2*shape + 1)
		b.stamp(e.Stamp)
	}
	if shape >= shapeAny {
		flags := uint64(e.Kind) << 1
		if e.Through {
			flags++
		}
		b.at(batchShape).uint(flags)
	}
	if shape != shapeDelete {
		b.name(e.At)
	}
	if shape == shapeInsert || shape >= shapeAny {
		b.at(batchSize).uint(uint64(len(e.Text)))
		*b.at(batchText) = append(*b.at(batchText), e.Text...)
	}
	if shape == shapeDelete || shape >= shapeAny {
		b.at(batchSpans).uint(uint64(len(e.Spans)))
		for _, s := range e.Spans {
			b.name(s.From)
			b.at(batchLength).uint(uint64(s.Len))
		}
	}
	if shape >= shapeMark {
		b.name(e.End)
		if _, fresh := b.kinds.put(b.at(batchType), e.Key.Type); fresh {
			b.at(batchHeader).string(e.Key.Type)
		}
		b.at(batchName).string(e.Key.Name)
		b.at(batchSince).uint(uint64(e.Key.Since))
		b.at(batchValue).string(e.Value)
	}
	if shape == shapeAll {
		b.claims(e)
	}
	b.last[b.current] = e.LastStamp()
}

// claims writes the fields that only a Move, a Hide or a Keep uses.
func (b *batchEncoder) claims(e *Edit) {
	b.at(batchLength).uint(e.Claim.number())
	b.at(batchSince).uint(uint64(e.Generation))
	b.replicaIDs.write(b.at(batchWriter), b.at(batchHeader), e.Undoes)
	b.count(batchSpans, len(e.Ranges), rangeMemory)
	for _, r := range e.Ranges {
		b.name(r.At)
		b.name(r.End)
		b.name(r.From)
	}
	b.count(batchSpans, len(e.Seen), stampMemory)
	for _, s := range e.Seen {
		b.name(Name{Stamp: s})
	}
}

// number packs a claim.
func (c Claim) number() uint64 {
	if c.Verdict {
		return uint64(c.Size)<<1 | 1
	}
	return uint64(c.Size) << 1
}

func (s *source) claim() Claim {
	n := s.uint(math.MaxUint32<<1 | 1)
	return Claim{Size: uint32(n >> 1), Verdict: n&1 == 1}
}

func (b *batchEncoder) writer(s Stamp) (index int) {
	index, fresh := b.writers.put(b.at(batchWriter), writer{s.Cut, s.Replica})
	if fresh {
		b.at(batchHeader).uint(uint64(s.Cut))
		b.replicaIDs.write(b.at(batchHeader), b.at(batchHeader), s.Replica)
	}
	return index
}

// stamp writes an edit's stamp. Its era is relative to the edit before, and its tick to its own writer's last.
func (b *batchEncoder) stamp(s Stamp) {
	b.current = b.writer(s)
	last := b.lastStampOf(b.current)
	b.at(batchEra).int(int64(int32(s.Era - b.era)))
	b.era = s.Era
	b.at(batchTick).int(int64(int32(s.Tick - 1 - last.Tick)))
	last.Tick = s.Tick - 1
}

func (b *batchEncoder) name(name Name) {
	form := formBoth
	s := name.Stamp
	last := b.last[b.current]
	switch {
	case name == (Name{}):
		form = formEdge
	case s == (Stamp{}):
		form = formNumber
	case name.Number != 0:
	case s == last:
		form = formPrevious
	case s.Cut == last.Cut && s.Replica == last.Replica:
		form = formOwn
	default:
		form = formStamp
	}
	b.at(batchForm).uint(uint64(form))
	if form == formNumber || form == formBoth {
		b.at(batchNumber).int(int64(int32(name.Number - b.number)))
		b.number = name.Number
	}
	if form >= formStamp {
		last = *b.lastStampOf(b.writer(s))
	}
	if form >= formOwn {
		b.at(batchEraBack).int(int64(int32(last.Era - s.Era)))
		b.at(batchBack).int(int64(int32(last.Tick - s.Tick)))
	}
}

type batchDecoder struct {
	*reader
	batchContext
	spans []Span // not yet handed out
}

// DecodeBatch returns the edits that EncodeBatch was given. It does not judge them; Check and Apply do. Bad bytes give
// an error that wraps ErrCorrupt.
func DecodeBatch(batch []byte) ([]Edit, error) {
	r, err := unseal(batch, batchV2, batchColumns)
	if err != nil {
		return nil, err
	}
	b := batchDecoder{reader: r}
	edits := make([]Edit, b.count(batchHeader, editMemory))
	b.spans = make([]Span, b.count(batchHeader, spanMemory))
	for i := 0; i < len(edits) && b.err == nil; i++ {
		b.edit(&edits[i])
	}
	if err := b.close(); err != nil || len(edits) == 0 {
		return nil, err
	}
	return edits, nil
}

func (b *batchDecoder) edit(e *Edit) {
	timeslice.Check()
	head := b.at(batchShape).uint(2*shapeAll + 1)
	if head%2 == 1 {
		b.stamp()
	}
	stamp, ok := b.following()
	if !ok {
		b.fail("the first edit has no stamp")
		return
	}
	stamp.Era = b.era
	shape := head / 2
	e.Stamp = stamp
	e.Kind = Kind(min(shape, shapeMark))
	e.Through = shape == shapeThrough
	if shape >= shapeAny {
		flags := b.at(batchShape).uint(2*math.MaxUint8 + 1)
		e.Kind = Kind(flags >> 1)
		e.Through = flags&1 == 1
	}
	if shape != shapeDelete {
		e.At = b.name()
	}
	if shape == shapeInsert || shape >= shapeAny {
		e.Text = string(b.at(batchText).bytes(int(b.at(batchSize).uint(math.MaxInt32))))
	}
	if shape == shapeDelete || shape >= shapeAny {
		if n := b.at(batchSpans).uint(uint64(len(b.spans))); n > 0 {
			e.Spans = b.spans[:n:n]
			b.spans = b.spans[n:]
		}
		for i := 0; i < len(e.Spans) && b.err == nil; i++ {
			e.Spans[i] = Span{b.name(), b.at(batchLength).uint32()}
		}
	}
	if shape >= shapeMark {
		e.End = b.name()
		e.Key.Type, _ = b.kinds.get(b.at(batchType), b.at(batchHeader).string)
		e.Key.Name = b.at(batchName).string()
		e.Key.Since = b.at(batchSince).uint32()
		e.Value = b.at(batchValue).string()
	}
	if shape == shapeAll {
		b.claims(e)
	}
	b.last[b.current] = e.LastStamp()
}

func (b *batchDecoder) claims(e *Edit) {
	e.Claim = b.at(batchLength).claim()
	e.Generation = b.at(batchSince).uint32()
	e.Undoes, _ = b.replicaIDs.read(b.at(batchWriter), b.at(batchHeader))
	for n := b.count(batchSpans, rangeMemory); n > 0 && b.err == nil; n-- {
		e.Ranges = append(e.Ranges, Range{b.name(), b.name(), b.name()})
	}
	for n := b.count(batchSpans, stampMemory); n > 0 && b.err == nil; n-- {
		e.Seen = append(e.Seen, b.name().Stamp)
	}
}

func (b *batchDecoder) writer() (index int) {
	_, index = b.writers.get(b.at(batchWriter), func() writer {
		header := b.at(batchHeader)
		cut := header.uint32()
		replica, _ := b.replicaIDs.read(header, header)
		return writer{cut, replica}
	})
	return index
}

func (b *batchDecoder) stamp() {
	b.current = b.writer()
	last := b.lastStampOf(b.current)
	b.era += uint32(b.at(batchEra).int())
	last.Tick += uint32(b.at(batchTick).int())
}

func (b *batchDecoder) name() (name Name) {
	form := b.at(batchForm).uint(formBoth)
	if form == formNumber || form == formBoth {
		b.number += uint32(b.at(batchNumber).int())
		name.Number = b.number
	}
	if form >= formStamp {
		name.Stamp = *b.lastStampOf(b.writer())
	} else if form >= formPrevious {
		name.Stamp = b.last[b.current]
	}
	if form >= formOwn {
		name.Stamp.Era -= uint32(b.at(batchEraBack).int())
		name.Stamp.Tick -= uint32(b.at(batchBack).int())
	}
	return name
}
