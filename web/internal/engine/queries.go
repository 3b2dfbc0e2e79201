package engine

import (
	"strings"
	"time"

	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// A query is a call whose answer has positions. So it waits until its page has all of the text. The page asks again if it has
// edited meanwhile, or if the answer is null, which means that the session has ended.
type query struct {
	call int

	Highlights bool // where the comments are
	Book       bool // its ids, for threads
	Threads    *threadsQuery
	AnchorFor  *newAnchor // its string
	Anchors    []string   // where their words are
}

// A newAnchor is one that a page makes, at a position in its own text.
type newAnchor struct {
	ID uint64 `json:",string"`
	text.Quote
}

// editAnchors makes an anchor, or drops some, or a highlight on hidden words. That is an edit which the page never sees.
func (s *session) editAnchors(r request) error {
	if r.Unhighlight != "" {
		return s.laptop.Unhighlight(r.Unhighlight)
	} else if r.Anchor == nil {
		return s.laptop.DropAnchors(r.Drop)
	}
	words := r.Anchor.Quote
	words.At = max(0, s.page.Position(words.At+1)-1)
	_, err := s.laptop.AddAnchor(r.Anchor.ID, words)
	return err
}

// answerQueries answers all that wait, if the page is up to date.
func (s *session) answerQueries() {
	if !s.page.IsCurrent() || s.page.IsAwaited() {
		return
	}
	for _, q := range s.queries {
		value, err := s.answerTo(q)
		s.engine.answer(s.Tab, q.call, value, err)
	}
	s.queries = nil
}

func (s *session) dropQueries() {
	for _, q := range s.queries {
		s.engine.answer(s.Tab, q.call, nil, nil)
	}
	s.queries = nil
}

func (s *session) answerTo(q query) (any, error) {
	doc, ledger := s.laptop.Doc(), s.laptop.Ledger()
	switch {
	case q.Book:
		return map[string]any{"present": ledger.Book(), "final": ledger.FinalBook(), "desk": s.laptop.Desk()}, nil
	case q.Threads != nil:
		s.comments.notes.ID, s.comments.desk = ledger.Book(), s.laptop.Desk()
		return s.comments.answer(s.name, doc, q.Threads)
	case q.AnchorFor != nil:
		return s.laptop.AnchorFor(q.AnchorFor.ID, q.AnchorFor.Text), nil
	case q.Highlights:
		return doc.Stretches(threads.MarkType), nil
	}
	return doc.FindAnchors(q.Anchors)
}

// A threadsQuery lists the threads in a manuscript of comments, or plans an action. The page has the keys, and a browser's own
// Ed25519 is far faster than Go's in WebAssembly. So an answer may only say what to sign or check first.
type threadsQuery struct {
	Action *threads.Action
	At     int64 // its time, in Unix milliseconds
	Name   string
	Writes bool
	Book   struct {
		Present, Final uint64
		Desk           string
	}

	Signatures map[string]string // by message
	Checked    []signed          // since the last query
	Keys       string            // it changes when earlier checks no longer count
}

type signed struct {
	Message   string          `json:"message"`
	Signature string          `json:"signature"`
	Signer    *threads.Signer `json:"signer,omitempty"`
}

type threadsAnswer struct {
	ToSign  string           `json:"toSign,omitempty"`
	ToCheck []signed         `json:"toCheck,omitempty"`
	Threads []threads.Thread `json:"threads,omitempty"`
	Foreign map[string]bool  `json:"foreign,omitempty"`
	threads.Plan
}

// comments is what a session remembers between such queries.
type comments struct {
	notes   threads.Notes
	desk    string
	keys    string
	signers map[[2]string]*threads.Signer
}

func (c *comments) answer(name string, doc *text.Doc, q *threadsQuery) (answer threadsAnswer, err error) {
	if c.keys != q.Keys || c.signers == nil {
		c.keys, c.signers = q.Keys, map[[2]string]*threads.Signer{}
	}
	for _, s := range q.Checked {
		c.signers[[2]string{s.Message, s.Signature}] = s.Signer
	}
	var needs threadsAnswer
	c.notes.Name = name
	c.notes.Vouch = func(message, signature string) *threads.Signer {
		signer, checked := c.signers[[2]string{message, signature}]
		if !checked {
			needs.ToCheck = append(needs.ToCheck, signed{Message: message, Signature: signature})
		}
		return signer
	}
	sign := func(message string) string {
		signature, signed := q.Signatures[message]
		if !signed {
			needs.ToSign = message
		}
		return signature
	}
	if c.notes.Read(doc.Text()); q.Action == nil {
		answer.Threads, answer.Foreign = c.notes.Threads(nil), c.notes.Foreign(q.Book.Present)
	} else {
		q.Action.Time, q.Action.Book = time.UnixMilli(q.At), q.Book.Final
		desks := strings.TrimSpace(c.desk + " " + q.Book.Desk)
		answer.Plan, err = c.notes.Plan(*q.Action, threads.Person{Name: q.Name, Writes: q.Writes, Desks: desks, Sign: sign})
	}
	if needs.ToSign != "" || needs.ToCheck != nil {
		return needs, nil
	}
	return answer, err
}
