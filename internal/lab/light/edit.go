package light

import (
	"slices"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// Positions in this file count characters of the laptop's section. They must lie within it.

// Len returns the length of the section.
func (m *Manuscript) Len() int { return m.section.length }

// Pos returns where the laptop's cursor is.
func (m *Manuscript) Pos() int { return min(m.cursor, m.section.length) }

// Move moves the cursor.
func (m *Manuscript) Move(pos int) { m.cursor = pos }

// A caret is a replica.Caret. With no text, it can compare only names.
type caret struct {
	protocol.Selection
	at int // about where its head is, to name that again under the next cut
}

func (c *caret) Current() protocol.Selection    { return c.Selection }
func (c *caret) IsAt(s protocol.Selection) bool { return c.Selection == s }

// Select shows co-editors the laptop's selection.
func (m *Manuscript) Select(anchor, head int) {
	m.caret.Selection = protocol.Selection{IsSet: true, Cut: m.holds, Anchor: m.section.name(anchor - 1), Head: m.section.name(head - 1)}
	m.caret.at = head
	m.announcer.Moved()
}

// SelectAfter puts the caret at the position where an insertion or a deletion has left it. Select would name that otherwise.
func (m *Manuscript) SelectAfter(edits []text.Edit, at int) {
	m.caret = caret{protocol.CaretAfter(edits), at}
	m.announcer.Moved()
}

// Insert types s before a position. Like the other ways to edit, it returns the edits that it made.
func (m *Manuscript) Insert(at int, s string) (edits []text.Edit, _ error) {
	for s != "" {
		size := min(len(s), text.MaxText)
		for size < len(s) && !utf8.RuneStart(s[size]) {
			size--
		}
		e := m.write(text.Edit{Kind: text.Insert, At: m.section.name(at - 1), Text: s[:size]})
		m.section.insert(at, text.Span{From: text.Name{Stamp: e.Stamp}, Len: e.Ticks()})
		edits = append(edits, e)
		at, s = at+int(e.Ticks()), s[size:]
	}
	m.made++
	return edits, nil
}

// Delete deletes n characters.
func (m *Manuscript) Delete(at, n int) (edits []text.Edit, _ error) {
	m.options.Book.add(m.holds, -n)
	for spans := range slices.Chunk(m.section.remove(at, n), text.MaxSpans) {
		edits = append(edits, m.write(text.Edit{Kind: text.Delete, Spans: spans}))
	}
	m.cursor -= min(max(m.cursor-at, 0), n)
	m.made++
	return edits, nil
}

// Mark sets an attribute on n characters, or removes it if its value is empty. A name always makes a new mark.
func (m *Manuscript) Mark(at, n int, a delta.Attribute) ([]text.Edit, error) {
	e := text.Edit{Kind: text.Mark, At: m.section.name(at), Key: text.Key{Type: a.Type, Name: a.Name}, Value: a.Value}
	if a.Name != "" {
		e.Key.Since = m.holds
	}
	// The laptop has no name for what follows its section.
	endsBeforeNext := (text.DefaultTypes[a.Type].Grows || a.Value == "") && at+n < m.section.length
	if endsBeforeNext {
		e.End = m.section.name(at + n)
	} else {
		e.End, e.Through = m.section.name(at+n-1), true
	}
	m.made++
	return []text.Edit{m.write(e)}, nil
}

// write stamps an edit and puts it in the outbox.
func (m *Manuscript) write(e text.Edit) text.Edit {
	if m.highest.Cut != m.holds {
		m.highest = m.last // it has read beyond a cut that it has not been granted
	}
	e.Stamp = text.NextStamp(m.holds, m.replica, m.last, m.highest)
	m.last = e.LastStamp()
	m.highest = m.last
	m.outbox = append(m.outbox, item{edit: e})
	m.unsaved++
	return e
}
