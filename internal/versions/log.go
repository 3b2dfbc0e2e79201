package versions

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Log is where a manuscript's versions are stored. Any number of servers may use it at once.
//
// It is a sequence of writes. A write adds some versions, or replaces all that came before it. It consists of any
// number of part records and then one commit record, and counts only if that is there. Appends are conditional, so two
// writes never interleave: the loser leaves at most some parts, which no commit claims. Nothing refers to a record by
// its number, so a backup can copy the records into a new log.
type Log struct {
	store   store.Store
	log     store.Log
	compute func(work func() error) error
	check   func(context.Context) error // may be nil
}

// Of returns the log of a manuscript's versions, given the store that holds the manuscript.
func Of(s store.Store, manuscript string) Log {
	return Log{store: s, log: store.Log{Kind: store.Version, Name: manuscript}, compute: func(work func() error) error { return work() }}
}

// Computing returns the same log, but has it pass its heavy work, which never waits for the store, to a function that
// runs it. A server uses that to keep such work to a few cores.
func (l Log) Computing(compute func(work func() error) error) Log {
	l.compute = compute
	return l
}

// WithCheck returns the same log, but has each change call a function, and give up if that fails. The change is then
// saved only if nobody else has written to the log since before that call.
func (l Log) WithCheck(check func(context.Context) error) Log {
	l.check = check
	return l
}

// A record starts with wire.Version, and then with one of these.
const (
	recordPart   = 0
	recordCommit = 1
)

const (
	inlineBytes = 4 << 10 // a larger write goes in parts, so that reading the last record stays cheap
	partBytes   = 256 << 10
	keptHandled = 4096 // moments that a rewrite remembers; see Set.handled
	keptRuns    = 1024 // open runs that it remembers besides
)

// A Summary describes a whole log. Each commit carries one.
type Summary struct {
	Count int
	Bytes int // of the log's records

	expires time.Time // the earliest of any version; zero if none expires
	origin  uint64    // the lowest of any version
}

type commit struct {
	Summary       // of the log with this write; in the record, Bytes leaves out the record itself
	replaces bool // all earlier writes
	parts    int  // records just before this one, which hold the start of the write
	inline   []byte
}

func (c commit) encode() []byte {
	w := wire.Writer{wire.Version, recordCommit}
	w.Int(c.Count)
	w.Int(c.Bytes)
	writeTime(&w, c.expires)
	w.Uint(c.origin)
	w.Bool(c.replaces)
	w.Int(c.parts)
	w.Raw(c.inline)
	return w
}

// decodeRecord returns a commit, or nil for a part.
func decodeRecord(record []byte) (*commit, error) {
	r := &wire.Reader{Rest: record}
	if err := r.Version(); err != nil {
		return nil, err
	}
	if r.Upto(recordCommit) == recordPart {
		return nil, r.Err
	}
	var c commit
	c.Count = r.Int()
	c.Bytes = r.Int() + len(record)
	c.expires = readTime(r)
	c.origin = r.Uint()
	c.replaces = r.Bool()
	c.parts = r.Int()
	c.inline = r.Rest
	return &c, r.Err
}

func writeTime(w *wire.Writer, t time.Time) { w.Uint(uint64(max(0, t.Unix()))) }

func readTime(r *wire.Reader) time.Time {
	if seconds := r.Upto(1 << 40); seconds > 0 {
		return time.Unix(int64(seconds), 0).UTC()
	}
	return time.Time{}
}

const orderFollows, bookFollows, untilFollows = "+", "#", "@" // which are no reasons

// encodeFrom returns the body of a write that adds all that the set holds beyond an extent.
func (s *Set) encodeFrom(from extent) []byte {
	var w wire.Writer
	w.Int(s.lastID)
	w.Int(len(s.handled) - from.handled)
	for _, moment := range s.handled[from.handled:] {
		w.Fixed(moment)
	}
	w.Int(len(s.versions) - from.versions)
	for _, v := range s.versions[from.versions:] {
		w.Int(v.ID)
		w.Int(v.parent)
		if v.tally != nil {
			w.Text("") // which is no reason
			w.Bytes(v.tally)
		}
		if v.order != nil {
			w.Text(orderFollows)
			w.Bytes(v.order)
		}
		if v.book != 0 {
			w.Text(bookFollows)
			w.Uint(v.book)
		}
		if v.IsHourly() {
			w.Text(untilFollows)
			writeTime(&w, v.Until)
		}
		w.Text(string(v.Reason))
		w.Text(v.Name)
		w.Text(v.Author)
		writeTime(&w, v.Time)
		writeTime(&w, v.Expires)
		w.Int(v.Length)
		w.Text(v.Digest)
		w.Uint(v.Origin)
		w.Bytes(v.patch)
	}
	for _, f := range s.files[from.files:] {
		f.write(&w)
	}
	return w.Sum()
}

// decodeWrite adds to the set what encodeFrom returned.
func (s *Set) decodeWrite(body []byte) error {
	checked := wire.Checked(body)
	r := &checked
	s.lastID = r.Int()
	s.handled = append(s.handled, wire.List(r, r.Fixed)...)
	s.versions = append(s.versions, wire.List(r, func() (v Version) {
		v.ID = r.Int()
		v.parent = r.Int()
		if v.Reason = Reason(r.Text()); v.Reason == "" {
			v.tally, v.Reason = r.Bytes(), Reason(r.Text())
		}
		if v.Reason == orderFollows {
			v.order, v.Reason = r.Bytes(), Reason(r.Text())
		}
		if v.Reason == bookFollows {
			v.book, v.Reason = r.Uint(), Reason(r.Text())
		}
		if v.Reason == untilFollows {
			v.Until, v.Reason = readTime(r), Reason(r.Text())
		}
		v.Name = r.Text()
		v.Author = r.Text()
		v.Time = readTime(r)
		v.Expires = readTime(r)
		v.Length = r.Int()
		v.Digest = r.Text()
		v.Origin = r.Uint()
		v.patch = r.Bytes()
		r.Require(v.parent < v.ID)
		return v
	})...)
	for r.More() {
		s.files = append(s.files, readFile(r))
	}
	return r.Done()
}

// decodeLog returns the set that a log's records hold. It also reports whether any record is left over from a write
// that was abandoned, or replaced and not trimmed. Those may hold text that is in no version.
func decodeLog(records []store.Record) (s *Set, leftovers bool, err error) {
	s = new(Set)
	used := 0
	for i, record := range records {
		c, err := decodeRecord(record.Data)
		if err == nil && c != nil && c.parts > i {
			err = errors.New("its parts are missing")
		}
		if err != nil {
			return nil, false, fmt.Errorf("record %d of the versions: %w", record.Number, err)
		}
		if c == nil {
			continue
		}
		if c.replaces {
			s = new(Set)
			used = 0
		}
		var body []byte
		for _, part := range records[i-c.parts : i] {
			body = append(body, part.Data[2:]...)
		}
		if err := s.decodeWrite(append(body, c.inline...)); err != nil {
			return nil, false, fmt.Errorf("record %d of the versions: %w", record.Number, err)
		}
		used += c.parts + 1
	}
	s.stored = s.extent()
	return s, used < len(records), nil
}

// Load returns the versions. Some may have expired.
func (l Log) Load(ctx context.Context) (*Set, error) {
	records, err := l.store.Read(ctx, l.log, 0)
	if err != nil {
		return nil, err
	}
	s, _, err := decodeLog(records)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return s, nil
}

// ErrDamaged means that the versions cannot be decoded.
var ErrDamaged = errors.New("the versions are damaged")

// Update changes the versions, and returns once the change is saved. If another server changes them first, it calls
// change again. If nothing changes, it writes nothing.
func (l Log) Update(ctx context.Context, change func(*Set) error) error {
	for {
		records, err := l.store.Read(ctx, l.log, 0)
		if err != nil {
			return err
		}
		s, leftovers, err := decodeLog(records)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := l.compute(func() error { return change(s) }); err != nil {
			return err
		}
		changed := s.rewrite || s.stored != s.extent()
		// Parts at the end may be those of a write in progress. Overtaking it for nothing could starve it.
		if !changed && (!leftovers || isPart(records[len(records)-1])) {
			return nil
		}
		s.rewrite = s.rewrite || leftovers || s.hasManyNotes()
		if err := l.write(ctx, records, s); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

func isPart(record store.Record) bool {
	c, err := decodeRecord(record.Data)
	return c == nil && err == nil
}

// write saves a set, provided that the log still ends with the records from which it was decoded.
func (l Log) write(ctx context.Context, records []store.Record, s *Set) (err error) {
	if l.check != nil {
		if err := l.check(ctx); err != nil {
			return err
		}
	}
	var end store.Pos
	c := commit{Summary: s.summary(), replaces: s.rewrite}
	for _, record := range records {
		end = record.Pos
		c.Bytes += len(record.Data)
	}
	if c.replaces {
		c.Bytes = 0
		s.forgetOldNotes()
		s.stored = extent{}
	}
	first := end.Number + 1

	c.inline = s.encodeFrom(s.stored)
	if len(c.inline) > inlineBytes {
		for chunk := range slices.Chunk(c.inline, partBytes) {
			part := append([]byte{wire.Version, recordPart}, chunk...)
			if end, err = l.store.Append(ctx, l.log, end, part); err != nil {
				return err
			}
			c.parts++
			c.Bytes += len(part)
		}
		c.inline = nil
	}
	if end, err = l.store.Append(ctx, l.log, end, c.encode()); err != nil || !c.replaces {
		return err
	}
	return l.store.Trim(ctx, l.log, first, end)
}

func (s *Set) summary() Summary {
	sum := Summary{Count: len(s.versions)}
	for i, v := range s.versions {
		if i == 0 || v.Origin < sum.origin {
			sum.origin = v.Origin
		}
		if v.Reason != Named && (sum.expires.IsZero() || v.Expires.Before(sum.expires)) {
			sum.expires = v.Expires
		}
	}
	return sum
}

// Summary returns the number of versions and the bytes that they take. It usually reads only the last record.
func (l Log) Summary(ctx context.Context) (Summary, error) {
	last, err := l.store.Last(ctx, l.log)
	if err != nil || last.Number == 0 {
		return Summary{}, err
	}
	if c, err := decodeRecord(last.Data); err != nil {
		return Summary{}, err
	} else if c != nil {
		return c.Summary, nil
	}
	records, err := l.store.Read(ctx, l.log, 0)
	if err != nil {
		return Summary{}, err
	}
	s, _, err := decodeLog(records)
	if err != nil {
		return Summary{}, err
	}
	sum := s.summary()
	for _, record := range records {
		sum.Bytes += len(record.Data)
	}
	return sum, nil
}

// Within reports whether the log is known to take no more than so many bytes, stored or expanded.
func (l Log) Within(ctx context.Context, bytes int) bool {
	last, err := l.store.Last(ctx, l.log)
	if err != nil || last.Number == 0 {
		return err == nil
	}
	if c, err := decodeRecord(last.Data); err != nil || c == nil || c.Bytes > bytes {
		return false
	}
	s, err := l.Load(ctx)
	if err != nil {
		return false
	}
	for _, v := range s.versions {
		bytes -= expandedSize(v.patch)
	}
	return bytes >= 0
}

// Sweep erases the versions that have expired, and whatever a server that died in the middle of a write has left.
// It usually reads only the last record.
func (l Log) Sweep(ctx context.Context, now time.Time) error {
	last, err := l.store.Last(ctx, l.log)
	if err != nil || last.Number == 0 {
		return err
	}
	c, err := decodeRecord(last.Data)
	if err != nil {
		return err
	}
	abandoned := c == nil
	if !abandoned && (c.expires.IsZero() || now.Before(c.expires)) {
		if !c.replaces {
			return nil
		}
		return l.store.Trim(ctx, l.log, last.Number-uint64(c.parts), last.Pos) // it writes nothing if that was done
	}
	return l.Update(ctx, func(s *Set) error {
		s.rewrite = abandoned
		return s.Remove(func(v Version) bool { return v.Expired(now) })
	})
}

// Clear erases every version and base. It works even if they cannot be decoded. It writes even if there are none, so
// that a change which is under way has to start again.
func (l Log) Clear(ctx context.Context) error {
	if err := l.clear(ctx, nil); err != nil {
		return err
	}
	return l.bases().clear(ctx, nil)
}

// clear has note add to the set, in the same write.
func (l Log) clear(ctx context.Context, note func(*Set) error) error {
	for {
		records, err := l.store.Read(ctx, l.log, 0)
		if err != nil {
			return err
		}
		s, _, err := decodeLog(records)
		if err != nil {
			s = new(Set)
		}
		for _, v := range s.versions {
			s.forgetPlace(factVersion, v.ID)
			s.Forget(factRecorded, v.ID)
		}
		s.versions, s.files, s.rewrite = nil, nil, true
		if note != nil {
			if err := l.compute(func() error { return note(s) }); err != nil {
				return err
			}
		}
		if err := l.write(ctx, records, s); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}
