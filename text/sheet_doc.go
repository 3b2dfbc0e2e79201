package text

// This file turns a document's runs into sheets, and back.

// A flattener makes a sheet from some of a state's runs, which it only reads.
type flattener struct {
	trackWriter
	from    *state
	strips  []strip
	records uint32

	format     format // the marks in force
	attrs      map[uint32]change
	fates      map[fateID]*fate
	gone, come []write
}

// newFlattener starts in a gap that has the given format.
func (y *symbols) newFlattener(from *state, gap format) *flattener {
	f := &flattener{trackWriter: y.newTrackWriter(0), from: from, attrs: map[uint32]change{}, fates: map[fateID]*fate{0: nil}}
	f.moveTo(0, gap)
	return f
}

func (f *flattener) moveTo(place uint32, next format) {
	f.gone, f.come = f.from.differences(f.gone[:0], f.come[:0], f.format, next)
	f.format = next
	for _, w := range f.gone {
		f.put(place, f.attr(w.attr).key, ink{})
	}
	for _, w := range f.come {
		if w.isMove() && !w.removal { // a cut forgets a piece's stamp, but its name has that too
			w.stamp = slotName(f.from.attrs[w.attr].Name).stamp()
		}
		a := f.attr(w.attr)
		f.put(place, a.key, ink{a.value, f.who(w.stamp), w.stamp.Tick})
	}
}

// attr returns an attr's key and value.
func (f *flattener) attr(id uint32) change {
	a, known := f.attrs[id]
	if !known {
		a.key, a.value = f.key(f.from.key(id)), f.value(f.from.attrs[id].Value)
		f.attrs[id] = a
	}
	return a
}

// add appends n records of a run, from an offset on, and returns them as a strip.
func (f *flattener) add(r *run, offset, n uint32) strip {
	f.moveTo(2*f.records+1, r.format)
	if f.records += n; offset+n == r.length {
		f.moveTo(2*f.records, r.gapFormat)
	}
	open, known := f.fates[r.fate]
	if !known {
		whole := *f.from.fate(r.fate)
		if _, closed := whole.closed(); closed {
			_, whole.lapses = whole.lapses.pop()
		}
		open = fateOrNil(whole)
		f.fates[r.fate] = open
	}
	s := strip{r.stamp, r.born, f.from.lastNamed(r), offset + n, open}
	if offset > 0 {
		s.skip(offset)
	}
	f.strips = appendStrip(f.strips, s)
	return s
}

func (f *flattener) sheet() sheet { return sheet{f.strips, f.finish(f.records)} }

// An assembler makes a document from sheets.
type assembler struct {
	*builder
	formats formatTable
	fateIDs map[closedFate]fateID
}

type closedFate struct {
	*fate
	died int32
}

func newAssembler() *assembler {
	return &assembler{newBuilder(maxRecords, nil), newFormatTable(attrTable{}, 0), map[closedFate]fateID{}}
}

// run returns a strip as a run without formats or content.
func (a *assembler) run(s *strip) run {
	r := run{stamp: s.stamp, born: s.born, died: s.died, length: s.length}
	if s.fate == nil {
		return r
	}
	closed := !s.lives() && s.hidden()
	if r.fate = a.fateIDs[closedFate{s.fate, s.died}]; r.fate == 0 {
		f := *s.fate
		if closed {
			f.lapses = f.lapses.push(lapse{s.died, never})
		}
		r.fate = a.internFate(f)
		a.fateIDs[closedFate{s.fate, s.died}] = r.fate
	}
	if closed {
		r.died = never
	}
	return r
}

// A formatMaker follows a track, and keeps the format that is in force.
type formatMaker struct {
	*formatTable
	symbols *symbols
	rest    track
	current format
	last    []madeWrite // by key
}

type madeWrite struct {
	write
	value   uint32
	inForce bool
}

// newFormatMaker starts from the format at the end of the block before, which mostly has the same writes. Under very many
// marks it would take far more memory to make that anew.
func (a *assembler) newFormatMaker(y *symbols, t track) *formatMaker {
	m := &formatMaker{&a.formats, y, t, a.last.gapFormat, make([]madeWrite, len(y.keys.all))}
	for _, c := range t[:t.before(1)] {
		m.last[c.key].inForce = c.value != 0
	}
	for _, w := range m.writes(nil, m.current) {
		k := m.key(w.attr)
		if key, known := y.keys.lookUp(k, k.hash()); !known || !m.last[key].inForce {
			m.current = m.drop(m.current, w, nil)
		}
	}
	return m
}

// at returns the format at a place.
func (m *formatMaker) at(place uint32) format {
	for y := m.symbols; len(m.rest) > 0 && m.rest[0].place <= place; m.rest = m.rest[1:] {
		switch c, k := &m.rest[0], &m.last[m.rest[0].key]; {
		case c.value != 0:
			if c.value != k.value {
				mark := attr{y.keys.all[c.key], y.values.all[c.value]}
				k.write, k.value = newWrite(m.intern(mark), mark), c.value
			}
			k.stamp, k.inForce = y.stamp(c.ink), true
			if c.place > 0 || !m.has(k.write) {
				m.current = m.put(m.current, k.write, nil)
			}
		case k.inForce:
			m.current, k.inForce = m.drop(m.current, k.write, nil), false
		}
	}
	return m.current
}

func (m *formatMaker) has(w write) bool {
	winner := m.winner(m.current, w.attr)
	return winner != nil && *winner == w
}

// addSheet appends a sheet that goes from the first cut to the newest, given the content of its visible records.
func (a *assembler) addSheet(y *symbols, s sheet, text []byte) (err error) {
	defer catchTooManyFormats(&err)
	formats := a.newFormatMaker(y, s.writes)
	used := uint32(len(a.text))
	a.text = append(a.text, text...)
	done := uint32(0)
	for _, left := range s.strips {
		for left.length > 0 {
			r := a.run(&left)
			if r.format = formats.at(2*done + 1); len(formats.rest) > 0 {
				r.length = min(r.length, formats.rest[0].place/2-done)
			}
			if left.hasContent() {
				r.length = min(r.length, maxRun)
				size, wide := measure(a.text[used:], r.length)
				r.text, r.bytes, r.wide = used, uint16(size), uint16(wide)
				used += uint32(size)
			}
			done += r.length
			r.gapFormat = formats.at(2 * done)
			a.add(&r)
			left.skip(r.length)
		}
	}
	return nil
}

func (a *assembler) document(p pins) *Doc {
	return &Doc{state: newState(history{cut: p[len(p)-1], pins: p}, a.builder, a.formats)}
}
