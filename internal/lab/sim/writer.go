package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A word is a capital and five small letters, and is typed with a space after it.
const wordLength = 6

// newWord returns a word that was never typed before.
func (w *world) newWord() string {
	const all = 26 * 26 * 26 * 26 * 26 * 26
	w.typed++
	word, n := make([]byte, wordLength), w.typed*190_918_001%all // the factor is coprime to 26
	for i := range word {
		word[i], n = 'a'+byte(n%26), n/26
	}
	word[0] -= 'a' - 'A'
	return string(word)
}

// wordsIn returns the whole words of a text.
func wordsIn(s string) (words []string) {
	small := 0
	for i := len(s) - 1; i >= 0; i-- {
		if 'A' <= s[i] && s[i] <= 'Z' && small >= wordLength-1 {
			words = append(words, s[i:i+wordLength])
		}
		if small++; s[i] < 'a' || s[i] > 'z' {
			small = 0
		}
	}
	return words
}

// work has somebody use one of a laptop's manuscripts.
func (l *laptop) work() {
	c := oneOf(l.w, l.books...)
	switch w := l.w; {
	case c.Manuscript == nil:
		if len(l.writes) == 0 {
			c.open()
		}
	case w.chance(0.05):
		l.replica.Announce(c.history.name, []byte("here"))
	case l.reader || w.chance(0.1):
		c.checkReading()
	case c.leaving:
	case c.Ledger().Index == 0 && !w.luck.create && c.Unsent() == nil:
		// This writer waits to see the manuscript first.
	case w.chance(w.luck.leave):
		w.count(l.machine, "a laptop leaves")
		c.leaving = true
		c.Leave()
	case w.Moves && w.chance(0.4):
		c.rearrange()
	default:
		c.edit()
	}
	l.replica.Touch(c.history.name)
}

func (c *book) edit() {
	w := c.laptop.w
	at, n := c.pickRange()
	var edits []text.Edit
	var err error
	var deleted []string
	switch what := w.IntN(10); {
	case n == 0 || what < 5 || w.Typists:
		edits, err = c.Insert(at+oneOf(w, 0, n), w.pickText())
	case what < 8:
		if w.words {
			shown := c.Doc().Text()
			deleted = wordsIn(shown[max(0, at-wordLength+1):min(len(shown), at+n+wordLength-1)])
		}
		edits, err = c.Delete(at, n)
	default:
		edits, err = c.Mark(at, n, w.pickMark())
	}
	if errors.Is(err, replica.ErrLeft) {
		c.leaving = true // as it was told before a restart
	} else if err != nil {
		w.fail("%v refuses an edit: %v", c, err)
	} else if w.Trace != nil {
		w.say(c.laptop.machine, "edits %s:%s %.80s", c.history.name, describeEdits(edits), strings.Join(deleted, " "))
	}
	c.made(edits, deleted)
}

// pickRange returns a part of the text: mostly a short one, and of whole words if the run keeps to those.
func (c *book) pickRange() (at, n int) {
	w, length := c.laptop.w, c.Doc().Len()
	at = w.IntN(length + 1)
	end := min(length, at+w.IntN(oneOf(w, 3, 10, 10, 30, length+1)))
	if w.words {
		shown := c.Doc().Text()
		at = strings.LastIndexByte(shown[:at], ' ') + 1
		end += strings.IndexByte(shown[end:]+" ", ' ') + 1
		end = min(end, length)
	}
	return at, end - at
}

func (w *world) pickText() string {
	n := 1 + w.IntN(3)
	if w.chance(w.luck.paste) && w.typed < 30_000 {
		w.count(nil, "a large paste")
		n = oneOf(w, 500, 5000, 20_000)
	} else if !w.words {
		return oneOf(w, "a", "b", "xy", "é", "\n", "𝄞z", " ", "one two")
	}
	var b strings.Builder
	for range n {
		b.WriteString(oneOf(w, "", "", "\n") + w.newWord() + " ")
	}
	return b.String()
}

func (w *world) pickMark() delta.Attribute {
	a := oneOf(w, delta.Attribute{Type: "bold", Value: "true"}, delta.Attribute{Type: "italic", Value: "true"},
		delta.Attribute{Type: "link", Value: fmt.Sprintf(`"%d"`, w.IntN(3))},
		delta.Attribute{Type: "comment", Name: fmt.Sprint(w.IntN(3)), Value: `"why?"`})
	if w.chance(0.3) {
		a.Value = ""
	}
	return a
}

// forget deletes a manuscript that the laptop has left. Opening it again makes a new member.
func (c *book) forget() {
	c.laptop.w.count(c.laptop.machine, "a laptop has left")
	c.laptop.replica.Close(c.history.name)
	c.laptop.leaveRecords = c.laptop.replica.LeaveRecords()
	c.checkArrived()
	c.checkArchived()
	c.disown(func(string) bool { return true })
	c.laptop.do(func() {})
	*c = book{laptop: c.laptop, history: c.history}
}

// keepWorking has people work in bursts, with lulls in which manuscripts settle.
func (w *world) keepWorking(pace time.Duration) {
	if w.healed {
		return
	}
	l := oneOf(w, w.laptops...)
	l.do(func() {
		if !w.healed {
			l.work()
		}
	})
	wait := w.between(0, oneOf(w, pace/20, pace, 2*pace))
	if w.chance(0.01) {
		wait = w.between(0, 5*time.Second)
	}
	w.after(wait, nil, func() { w.keepWorking(pace) })
}
