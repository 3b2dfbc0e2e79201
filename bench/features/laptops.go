package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// This file has the features of a Go laptop. N in a row's name is the input's count.

// delivered times an edit that changes the text's length, until a co-editor has it.
func (t *trial) delivered(from, to *client.Manuscript, edit func() error) time.Duration {
	return timed(func() {
		check(edit())
		check(from.WaitSaved(t.ctx))
		t.until(func() bool { return to.Len() == from.Len() })
	})
}

// each times N edits, until they are saved.
func (t *trial) each(row string, m *client.Manuscript, edit func(i int) error) {
	t.time(row, func() {
		for i := range t.count {
			check(edit(i))
		}
		check(m.WaitSaved(t.ctx))
	})
}

func editing(t *trial) {
	var ann *client.Manuscript
	t.time("Go: open on a new laptop", func() { ann = t.join("ann") })
	ben := t.join("ben")
	var waits []time.Duration
	for range 100 {
		waits = append(waits, t.delivered(ann, ben, func() error { return ann.Insert(t.place(ann, 0), "x") }))
	}
	t.spread("Go: a key, to a co-editor", waits)
	before, chapter := ann.Text(), ann.Len()/20
	t.note("Go: delete a twentieth", t.delivered(ann, ben, func() error { return ann.Edit(delta.Delta{{Retain: chapter}, {Delete: chapter}}) }))
	t.note("Go: undo that", t.delivered(ann, ben, func() error { _, err := ann.Undo(); return err }))
	expect(strings.ReplaceAll(ben.Text(), "x", "") == strings.ReplaceAll(before, "x", ""), "the text after an undo")
	t.each("Go: N moves of 300 characters", ann, func(int) error { return ann.Move(t.place(ann, 300), 300, t.place(ann, 0)) })
	t.time("Go: make it all bold", func() {
		check(ann.Mark(0, ann.Len(), delta.Attribute{Type: "bold", Value: "true"}))
		check(ann.WaitSaved(t.ctx))
	})
	t.time("command: cut", func() { t.command("cut", "book") })
	t.agree(ann, ben)
}

// replacements returns a patch that puts four letters in place of five in so many places, with the marks of the second.
func replacements(doc delta.Delta, n int) (patch delta.Delta) {
	step, at, done := doc.Len()/(n+1), 0, 0
	for _, op := range doc {
		for at += op.Len(); len(patch) < 3*n && (len(patch)/3+1)*step+1 < at; {
			from := (len(patch)/3 + 1) * step
			patch = append(patch, delta.Op{Retain: from - done}, delta.Op{Insert: "WORD", Attributes: op.Attributes}, delta.Op{Delete: 5})
			done = from + 5
		}
	}
	return patch
}

func replacing(t *trial) {
	ann, ben := t.join("ann"), t.join("ben")
	defer ben.Watch(func(delta.Delta) {})()

	// They are made on time however long each takes to arrive, and each shortens the text by one.
	const pause = 50 * time.Millisecond
	n, length := min(200, 4*t.count), ann.Len()
	patch := replacements(ann.Delta(), n)
	var waits []time.Duration
	made, at, began := 0, 0, time.Now()
	t.until(func() bool {
		if made < n && time.Since(began) >= time.Duration(made)*pause {
			at += patch[3*made].Retain
			check(ann.Edit(delta.Delta{{Retain: at}, patch[3*made+1], patch[3*made+2]}))
			made, at = made+1, at+4
		}
		for len(waits) < length-ben.Len() {
			waits = append(waits, time.Since(began)-time.Duration(len(waits))*pause)
		}
		return len(waits) >= n
	})
	t.spread("Go: replace 20 words a second, to a co-editor", waits)
	patch = replacements(ann.Delta(), 10*t.count)
	t.note("Go: replace 10 N words at once", t.delivered(ann, ben, func() error { return ann.Edit(patch) }))
	t.note("Go: undo those", t.delivered(ann, ben, func() error { _, err := ann.Undo(); return err }))
	t.agree(ann, ben)
}

// away leaves a laptop's pin to go cold, in the books that are heavy enough for layers.
func away(t *trial) {
	ann, ben := t.join("ann"), t.join("ben")
	t.delivered(ben, ann, func() error { return ben.Insert(1, "x") })
	t.laptops["ben"].SetOffline(true)
	for range t.count {
		check(ben.Insert(t.place(ben, 0), "¶"))
	}
	var longest time.Duration
	for range 4 {
		for range 20 {
			n := ann.Len() / 200
			check(ann.Edit(delta.Delta{{Retain: t.place(ann, n)}, {Insert: strings.Repeat("new ", n/4)}, {Delete: n}}))
		}
		check(ann.WaitSaved(t.ctx))
		longest = max(longest, timed(func() { t.call("POST", "book/cut", nil) }))
		time.Sleep(1200 * time.Millisecond) // for a pass of the archive
	}
	t.note("HTTP: the longest cut with a laptop away", longest)
	t.time("Go: return with N edits", func() {
		t.laptops["ben"].SetOffline(false)
		check(ben.WaitSaved(t.ctx))
	})
	t.agree(ann, ben)
	expect(strings.Count(ann.Text(), "¶") == t.count, "the late edits")
}

func images(t *trial) {
	ann, ben := t.join("ann"), t.join("ben")
	var src string
	picture := append([]byte("GIF89a"), make([]byte, 20_000)...)
	add := func(int) error {
		rand.Read(picture[6:])
		src = must(ann.AddImage(picture))
		marks := delta.Attributes{{Type: "atom", Value: `"image"`}, {Type: "atom.src", Value: fmt.Sprintf("%q", src)}}
		return ann.Edit(delta.Delta{{Retain: t.place(ann, 0)}, {Insert: "\ufffc", Attributes: marks}})
	}
	t.each("Go: add and save N images of 20 kB", ann, add)
	t.agree(ann, ben)
	t.time("Go: fetch those", func() { check(ben.FetchImages(t.ctx)) })
	t.time("HTTP: get an image", func() {
		expect(bytes.Equal(t.call("GET", "book/images/"+strings.TrimPrefix(src, blocks.ImagePrefix), nil), picture), "the image")
	})

	t.laptops["ann"].SetOffline(true)
	for i := range 100 {
		check(add(i))
	}
	t.laptops["ann"].SetOffline(false)
	t.until(func() bool { return ben.Len() == ann.Len() })
	var waits []time.Duration
	for len(waits) == 0 || ann.Status().UnsentImages > 0 {
		waits = append(waits, timed(func() {
			check(ann.Insert(1, "x"))
			t.until(func() bool { return ben.Len() == ann.Len() })
		}))
	}
	t.spread("Go: a key while 100 images go up", waits)
}

func annotating(t *trial) {
	ann := t.join("ann")
	characters := []rune(ann.Text())
	var quotes []text.Quote
	for range t.count {
		at := t.place(ann, 20)
		quotes = append(quotes, text.Quote{At: at, Text: string(characters[at : at+20])})
	}
	threads := must(ann.Threads(t.ctx))
	t.each("Go: start N threads", ann, func(i int) error { _, err := threads.Start(quotes[i].At, quotes[i].Text, "Why?"); return err })
	check(threads.WaitSaved(t.ctx))
	t.time("Go: list them", func() { expect(len(threads.List()) == t.count, "the threads") })
	t.time("HTTP: start a thread", func() {
		post[any](t, "book/threads", map[string]any{"at": quotes[0].At, "quote": quotes[0].Text, "text": "Why?"})
	})
	t.time("HTTP: list the threads", func() {
		expect(bytes.Count(t.call("GET", "book/threads", nil), []byte(`"Why?"`)) == t.count+1, "the threads over HTTP")
	})

	var anchors []string
	t.each("Go: add N anchors", ann, func(i int) error {
		anchors = append(anchors, must(ann.AddAnchor(quotes[i].At, quotes[i].Text)))
		return nil
	})
	checkFound := func(found []text.Anchored) {
		for i, quote := range quotes {
			expect(found[i].Ranges[0].At == quote.At, "an anchor's place")
		}
	}
	t.time("Go: find them", func() { checkFound(must(ann.FindAnchors(anchors...))) })
	t.time("HTTP: add N anchors", func() {
		anchors = nil
		for some := range slices.Chunk(quotes, 1000) { // the most in one request
			anchors = append(anchors, post[struct{ Anchors []string }](t, "book/anchors", map[string]any{"ranges": some}).Anchors...)
		}
	})
	t.time("HTTP: find them", func() {
		checkFound(post[struct{ Found []text.Anchored }](t, "book/anchors/find", map[string]any{"anchors": anchors}).Found)
	})
}
