package text

// A key is an edit of its own, which takes about 250 bytes in memory. The service holds a window's edits beside a shelf, and applies them
// again for each graft and thaw. So it joins the keys of each stretch of typing into one edit, which reads the same.

// maxJoined bounds the bytes of such an edit, and so the work of joining one more key to it.
const maxJoined = 512

// AppendJoined appends edits that the log has in a row. Doc.Apply takes the result as it would have taken them, but EncodeBatch needs Unjoined.
func AppendJoined(window []Edit, edits ...Edit) []Edit {
	var typed []byte // the text of the last, while keys are joined to it
	flush := func() {
		if len(typed) > 0 {
			last := &window[len(window)-1]
			last.Text, last.isJoined, typed = string(typed), true, typed[:0]
		}
	}
	var last Stamp // of the key that the window ends with, if it does
	if n := len(window); n > 0 && (window[n-1].isJoined || window[n-1].isKey()) {
		last = window[n-1].LastStamp()
	}
	for i := range edits {
		e, previous := &edits[i], Name{Stamp: last}
		isKey := e.isKey()
		if isKey && last.Tick > 0 && e.At == previous && e.Stamp == previous.Plus(1).Stamp && max(len(typed), len(window[len(window)-1].Text)) < maxJoined {
			if len(typed) == 0 {
				typed = append(typed, window[len(window)-1].Text...)
			}
			typed = append(typed, e.Text...)
		} else {
			flush()
			window = append(window, *e)
		}
		if last = (Stamp{}); isKey {
			last = e.Stamp
		}
	}
	flush()
	return window
}

func (e *Edit) isKey() bool { return e.Kind == Insert && e.Ticks() == 1 && e.Check() == nil }

// Unjoined is the inverse of AppendJoined.
func Unjoined(window []Edit) (edits []Edit) {
	for _, e := range window {
		if !e.isJoined {
			edits = append(edits, e)
			continue
		}
		for _, letter := range e.Text {
			edits = append(edits, Edit{Stamp: e.Stamp, Kind: Insert, At: e.At, Text: string(letter)})
			e.At = Name{Stamp: e.Stamp}
			e.Stamp.Tick++
		}
	}
	return edits
}

// applyJoined applies such keys together. If that inserts nothing, the first may be a repeat or invalid while a later one is neither.
func (d *Doc) applyJoined(e Edit) error {
	whole, before := e, d.nextID()
	whole.isJoined = false
	err := d.Apply(whole)
	if d.nextID() == before {
		for _, key := range Unjoined([]Edit{e}) {
			err = d.Apply(key)
		}
	}
	return err
}
