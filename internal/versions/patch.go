package versions

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/wire"
)

// A patch is stored in columns, so that like values are compressed together.
const (
	colShape   = iota // for each op: its kind, plus kinds times its number of marks
	colInsert         // the length of each insert, in bytes
	colRetain         // of each retain, in characters
	colDelete         // of each delete
	colText           // all that is inserted
	colMark           // for each mark on each op: markNew, markRepeated or markKnown
	colSpelled        // the type, name and value of each mark, where it first occurs
	columns
)

// The kinds of op.
const (
	opInsert = iota
	opRetain
	opDelete
	kinds
)

// maxColumn bounds what decoding allocates for one column.
const maxColumn = 1 << 30

// The values in colMark. A long comment or link covers many ops, so "as on the op before" is the usual case.
const (
	markNew      = iota // it is spelled out in colSpelled
	markRepeated        // it is the mark that the op before has in the same place
	markKnown           // plus its place among the marks spelled out so far
)

func encodePatch(patch delta.Delta) []byte {
	var cols [columns]wire.Writer
	known := map[delta.Attribute]int{}
	var previous delta.Attributes
	for _, op := range patch {
		kind := opDelete
		switch {
		case op.Insert != "":
			kind = opInsert
			cols[colInsert].Int(len(op.Insert))
			cols[colText].Raw([]byte(op.Insert))
		case op.Retain > 0:
			kind = opRetain
			cols[colRetain].Int(op.Retain)
		default:
			cols[colDelete].Int(op.Delete)
		}
		cols[colShape].Int(kind + kinds*len(op.Attributes))

		for i, a := range op.Attributes {
			place, seen := known[a]
			switch {
			case i < len(previous) && previous[i] == a:
				cols[colMark].Int(markRepeated)
			case seen:
				cols[colMark].Int(markKnown + place)
			default:
				known[a] = len(known)
				cols[colMark].Int(markNew)
				cols[colSpelled].Text(a.Type)
				cols[colSpelled].Text(a.Name)
				cols[colSpelled].Text(a.Value)
			}
		}
		previous = op.Attributes
	}

	var out wire.Writer
	for _, raw := range cols {
		packed, codec := compress.Tightly(nil, raw)
		if len(packed) >= len(raw) {
			packed, codec = raw, compress.Stored
		}
		out.Int(len(raw)*compress.Codecs + codec)
		out.Bytes(packed)
	}
	return out
}

func decodePatch(encoded []byte) (delta.Delta, error) {
	cols, err := expandColumns(encoded)
	if err != nil {
		return nil, err
	}
	patch := slices.Grow(delta.Delta(nil), len(cols[colShape].Rest))
	room := make(delta.Attributes, len(cols[colMark].Rest)) // for the marks of all the ops
	var known, previous delta.Attributes
	for cols[colShape].More() {
		var op delta.Op
		shape := cols[colShape].Int()
		switch shape % kinds {
		case opInsert:
			op.Insert = string(cols[colText].Raw(cols[colInsert].Int()))
			cols[colText].Require(utf8.ValidString(op.Insert))
		case opRetain:
			op.Retain = cols[colRetain].Int()
		case opDelete:
			op.Delete = cols[colDelete].Int()
		}

		marks := &cols[colMark]
		if n := min(shape/kinds, len(room)); n > 0 {
			op.Attributes, room = room[:0:n], room[n:]
		}
		for i := 0; i < shape/kinds && marks.Err == nil; i++ {
			switch code := marks.Int(); {
			case code == markNew:
				spelled := &cols[colSpelled]
				a := delta.Attribute{Type: spelled.Text(), Name: spelled.Text(), Value: spelled.Text()}
				known = append(known, a)
				op.Attributes = append(op.Attributes, a)
			case code == markRepeated && i < len(previous):
				op.Attributes = append(op.Attributes, previous[i])
			case code >= markKnown && code-markKnown < len(known):
				op.Attributes = append(op.Attributes, known[code-markKnown])
			default:
				marks.Require(false)
			}
		}
		previous = op.Attributes
		patch = append(patch, op)
	}
	for i := range cols {
		if err := cols[i].Done(); err != nil {
			return nil, fmt.Errorf("column %d: %w", i, err)
		}
	}
	return patch, nil
}

// expandedSize returns the bytes of a patch's columns, without expanding them.
func expandedSize(encoded []byte) (size int) {
	r := wire.Reader{Rest: encoded}
	for range columns {
		size += int(r.Upto(maxColumn*compress.Codecs) / compress.Codecs)
		r.Bytes()
	}
	return size
}

func expandColumns(encoded []byte) (cols [columns]wire.Reader, err error) {
	r := wire.Reader{Rest: encoded}
	for i := range cols {
		header := r.Upto(maxColumn * compress.Codecs)
		size, codec := int(header/compress.Codecs), int(header%compress.Codecs)
		if cols[i].Rest, err = compress.Expand(r.Bytes(), codec, size); err != nil {
			return cols, fmt.Errorf("column %d: %w", i, err)
		}
		r.Require(len(cols[i].Rest) == size)
	}
	return cols, r.Done()
}
