package authors

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/wire"
)

// A record is its cut, and then these columns, each compressed by itself.
const (
	colLength   = iota // of each run
	colRecent          // of each label: its place among the last few, from 1; or 0, and then the next three have it
	colWho             // a place in colNames
	colHourHigh        //
	colHourLow         //
	colNames           // each subject and Via
	colSince           // each clock and its ticks, whose labels follow those of the runs
	columns
)

// An insertion is followed by the label that it has split, so most labels are among the last few.
const recentLabels = 32

// MaxBytes bounds a stored record, and maxColumn one column of that before it is compressed.
const (
	MaxBytes  = 1 << 20
	maxColumn = 16 << 20
)

func remember(recent []Label, i int, l Label) []Label {
	if i >= 0 {
		recent = slices.Delete(recent, i, i+1)
	}
	return slices.Insert(recent[:min(len(recent), recentLabels-1)], 0, l)
}

// ErrTooLarge means that a record would take over MaxBytes even without its hours.
var ErrTooLarge = errors.New("the record of authors is too large")

// Encode returns the record as it is stored. One that would be too large loses its hours.
func (r Record) Encode() ([]byte, error) {
	if b, fits := r.encode(); fits {
		return b, nil
	}
	var runs []Run
	for _, run := range r.runs {
		run.Hour = 0
		runs = join(runs, run)
	}
	r.runs = runs
	if b, fits := r.encode(); fits {
		return b, nil
	}
	return nil, ErrTooLarge
}

func (r Record) encode() (_ []byte, fits bool) {
	var cols [columns]wire.Writer
	var recent []Label
	who := map[Label]int{}
	write := func(l Label) {
		i := slices.Index(recent, l)
		cols[colRecent].Int(i + 1)
		if recent = remember(recent, i, l); i >= 0 {
			return
		}
		key := Label{Subject: l.Subject, Via: l.Via}
		if _, known := who[key]; !known {
			who[key] = len(who)
			cols[colNames].Text(key.Subject)
			cols[colNames].Byte(byte(key.Via))
		}
		cols[colWho].Int(who[key])
		cols[colHourHigh].Uint32(l.Hour >> 8)
		cols[colHourLow].Byte(byte(l.Hour))
	}
	for _, run := range r.runs {
		cols[colLength].Int(run.Len)
		write(run.Label)
	}
	byClock := func(a, b clock) int { return cmp.Or(cmp.Compare(a.cut, b.cut), cmp.Compare(a.replica, b.replica)) }
	for _, c := range slices.SortedFunc(maps.Keys(r.since), byClock) {
		cols[colSince].Uint32(c.cut)
		cols[colSince].Uint(c.replica)
		cols[colSince].Int(len(r.since[c]))
		for _, s := range r.since[c] {
			cols[colSince].Uint32(s.first)
			cols[colSince].Uint32(s.last)
			write(s.Label)
		}
	}
	var w wire.Writer
	w.Uint32(r.cut)
	w.Uint32(r.cutID)
	for _, raw := range cols {
		if len(raw) > maxColumn {
			return nil, false
		} else if w.Int(len(raw)); len(raw) > 0 {
			packed, codec := compress.Tightly(nil, raw)
			w.Int(codec)
			w.Bytes(packed)
		}
	}
	return w.Sum(), len(w) <= MaxBytes
}

// ErrDamaged means that a record cannot be decoded.
var ErrDamaged = errors.New("the record of authors is damaged")

// Decode is the inverse of Encode. No bytes are the zero record.
func Decode(b []byte) (r Record, _ error) {
	if len(b) == 0 {
		return r, nil
	}
	in := wire.Checked(b)
	r.cut, r.cutID = in.Uint32(), in.Uint32()
	var cols [columns]wire.Reader
	for i := range cols {
		if size := int(in.Upto(maxColumn)); size > 0 {
			codec := in.Int()
			raw, err := compress.Expand(in.Bytes(), codec, size)
			in.Require(err == nil && len(raw) == size)
			cols[i].Rest = raw
		}
	}
	if in.Done() != nil {
		return Record{}, ErrDamaged
	}
	var who, recent []Label
	for names := &cols[colNames]; names.More() && names.Err == nil; {
		who = append(who, Label{Subject: names.Text(), Via: Via(names.Upto(uint64(vias - 1)))})
	}
	read := func() (l Label) {
		i := int(cols[colRecent].Upto(uint64(len(recent)))) - 1
		if i >= 0 {
			l = recent[i]
		} else if n := cols[colWho].Int(); n < len(who) {
			l = who[n]
			l.Hour = uint32(cols[colHourHigh].Upto(1<<16))<<8 | uint32(cols[colHourLow].Byte())
		} else {
			in.Require(false)
		}
		recent = remember(recent, i, l)
		return l
	}
	for lengths := &cols[colLength]; lengths.More() && cmp.Or(lengths.Err, cols[colRecent].Err) == nil; {
		r.runs = append(r.runs, Run{read(), lengths.Int()})
	}
	for since := &cols[colSince]; since.More() && since.Err == nil; {
		if r.since == nil {
			r.since = map[clock][]stamped{}
		}
		c, next := clock{since.Uint32(), since.Uint()}, uint64(0)
		r.since[c] = wire.List(since, func() stamped {
			s := stamped{since.Uint32(), since.Uint32(), read()}
			since.Require(next <= uint64(s.first) && s.first <= s.last)
			next = uint64(s.last) + 1
			return s
		})
	}
	for i := range cols {
		in.Require(cols[i].Done() == nil)
	}
	if in.Err != nil {
		return Record{}, ErrDamaged
	}
	return r, nil
}
