package auth

import "slices"

// A Book is the manuscript that a link was made for. Once that is deleted, the link opens no later one of its name.
// Other tokens, and links from before release 1.3, have the zero Book and go by names alone.
type Book struct {
	Name        string `json:"name"`
	ID          uint64 `json:"id"`          // its ledger's NextBook
	Incarnation uint64 `json:"incarnation"` // and Incarnation, which tells the earlier of two books
}

// IsZero reports whether the token goes by names alone.
func (b Book) IsZero() bool { return b.ID == 0 }

// withoutOutdatedLinks drops each link to a book that another link shows to have been deleted.
func withoutOutdatedLinks(tokens []Claims) []Claims {
	return slices.DeleteFunc(slices.Clone(tokens), func(c Claims) bool {
		return slices.ContainsFunc(tokens, func(later Claims) bool {
			return later.Book.Name == c.Book.Name && later.Book.ID != c.Book.ID && later.Book.Incarnation > c.Book.Incarnation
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
