package auth

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// A Book is the manuscript that a link was made for. Once that is deleted, the link opens no later one of its name.
// Other tokens have the zero Book and go by names alone.
type Book struct {
	Name        string `json:"name"`
	ID          uint64 `json:"id"`          // its ledger's NextBook
	Incarnation uint64 `json:"incarnation"` // and Incarnation, which tells the earlier of two books

	// Birth tells it from a book that gets the same ID after a restore has lost this one. It is zero if the link came first.
	Birth manuscriptlog.Position `json:"birth,omitzero"`
}

// BookOf returns the book that a name has, or the next that it will have.
func BookOf(name string, l *manuscriptlog.Ledger) Book {
	return Book{name, l.NextBook(), l.Incarnation(), l.Birth()}
}

// anyOldBook is the ID for a link from before release 1.3, which names no book. No ledger has it. Nothing says whether such a link
// came before or after a deletion, so it opens only the first book of its name.
const anyOldBook = 1 << 40

// bookOfOldLink returns the Book of such a link. It grants one name, and perhaps that one's comments.
func bookOfOldLink(grants map[string]Level) Book {
	return Book{Name: slices.Min(slices.Collect(maps.Keys(grants))), ID: anyOldBook, Incarnation: manuscriptlog.UnusedIncarnation}
}

func (b Book) hasID(id uint64) bool {
	return b.ID == id || b.ID == anyOldBook && id == manuscriptlog.FirstBook
}

// Is reports whether a ledger is the book's, or is still empty and so may become that.
func (b Book) Is(l *manuscriptlog.Ledger) bool {
	if b.ID == anyOldBook && l.WasErasedInFormat3() {
		return false
	}
	return b.hasID(l.NextBook()) && (b.Birth.Index == 0 || l.Descends(manuscriptlog.Place{Position: b.Birth}) || l.Edited == manuscriptlog.NoCut)
}

// Write appends the book to w.
func (b Book) Write(w *wire.Writer) {
	w.Text(b.Name)
	w.Uint(b.ID)
	w.Uint(b.Incarnation)
	b.Birth.Write(w)
}

// ReadBook reads what Write wrote.
func ReadBook(r *wire.Reader) Book {
	return Book{r.Text(), r.Uint(), r.Uint(), manuscriptlog.ReadPosition(r)}
}

// IsZero reports whether the token goes by names alone.
func (b Book) IsZero() bool { return b.ID == 0 }

// withoutOutdatedLinks drops each link to a book that another link shows to have been deleted.
func withoutOutdatedLinks(tokens []Claims) []Claims {
	return slices.DeleteFunc(slices.Clone(tokens), func(c Claims) bool {
		return slices.ContainsFunc(tokens, func(later Claims) bool {
			return later.Book.Name == c.Book.Name && !c.Book.hasID(later.Book.ID) && later.Book.Incarnation > c.Book.Incarnation
		})
	})
}

// BookBehind returns the Book on which a level rests, for the holder of several tokens whose sum is c. The answer is the hook's.
func (c Claims) BookBehind(tokens []Claims, doc string, answer Level) (book Book) {
	level := c.LevelGiven(doc, answer)
	for _, one := range tokens {
		switch {
		case one.Subject != c.Subject || one.LevelGiven(doc, answer) < level:
		case one.Book.IsZero():
			return Book{}
		case one.Book.Incarnation > book.Incarnation:
			book = one.Book
		}
	}
	return book
}
