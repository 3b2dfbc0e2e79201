package script

import (
	"cmp"

	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// EditLine returns an edit as a line of a history.
func EditLine(doc, by string, e *text.Edit) replay.Line {
	l := replay.Line{Doc: doc, By: by, ID: stamp(e.Stamp)}
	switch e.Kind {
	case text.Insert:
		l.Op, l.After, l.Text = "insert", name(e.At), e.Text
	case text.Delete:
		l.Op, l.Spans = "delete", make([]replay.Span, len(e.Spans))
		for i, s := range e.Spans {
			l.Spans[i] = replay.Span{From: name(s.From), Len: int64(s.Len)}
		}
	case text.Mark:
		l.Op, l.Type, l.Name, l.Value, l.From = "mark", e.Key.Type, e.Key.Name, []byte(cmp.Or(e.Value, "null")), name(e.At)
		if e.Key.Name != "" || e.Key.Since != 0 {
			l.Since = new(uint64(e.Key.Since))
		}
		if e.Through {
			l.Through = name(e.End)
		} else {
			l.Before = name(e.End)
		}
	}
	return l
}

// CutLine returns a cut as a line of a history.
func CutLine(doc string, cut uint32) replay.Line {
	return replay.Line{Doc: doc, Op: "cut", Cut: uint64(cut)}
}

func stamp(s text.Stamp) replay.Stamp {
	return replay.Stamp{uint64(s.Cut), uint64(s.Era), s.Replica, uint64(s.Tick)}
}

// name converts a name. The engine numbers characters from 1, and a history from 0.
func name(n text.Name) replay.Name {
	switch {
	case n == text.Name{}:
		return replay.Edge()
	case n.Number > 0:
		return replay.Numbered(int64(n.Number) - 1)
	}
	return replay.Stamped(stamp(n.Stamp))
}
