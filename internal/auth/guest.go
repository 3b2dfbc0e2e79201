package auth

import (
	"errors"
	"strings"
	"unicode"
)

// All guests on one person's links are one subject, so that they share that person's limits and are revoked together.
// Their names tell them apart: "Maria (guest of Ann)". Anybody may choose the first part, and nobody the second, or a
// link could pass as the chief editor's.

// maxGuestName leaves a display name room to say whose guest it is. It is in bytes.
const maxGuestName = 60

// IsGuest reports whether the token is a shared link.
func (c Claims) IsGuest() bool { return len(c.Origins) > 0 }

// SeesVersions reports whether a token that may read a manuscript may read its versions too, and so its deleted text. A link to read
// or comment may not. The book's level counts for its comments, since release 1.0 let a commenter's link write those.
func (c Claims) SeesVersions(doc string) bool {
	return !c.IsGuest() || min(c.Level(doc), c.LevelGiven(c.Book.Name, Admin)) >= Suggest
}

// GuestName returns the name for a link that is shared from this token, or for this token if it is a link itself.
func (c Claims) GuestName(chosen string) (string, error) {
	chosen = strings.Join(strings.Fields(chosen), " ")
	isUnsafe := func(r rune) bool {
		return r == '(' || r == ')' || !unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r)
	}
	if chosen == "" || len(chosen) > maxGuestName || strings.ContainsFunc(chosen, isUnsafe) {
		return "", errors.New("a guest's name must have 1 to 60 bytes, and no parentheses or control characters")
	}
	return chosen + " (" + GuestOf + c.host() + ")", nil
}

// host returns the name of the person who has shared the first link.
func (c Claims) host() string {
	if !c.IsGuest() {
		return c.DisplayName()
	} else if _, host, named := strings.Cut(c.Name, " ("+GuestOf); named {
		return strings.TrimSuffix(host, ")")
	}
	return strings.TrimPrefix(c.DisplayName(), GuestOf) // a link of release 1.0 or 1.1
}

// IsSamePerson reports whether two certificates are one person's. A guest is known only by the key in their browser.
func (c Certificate) IsSamePerson(other Certificate) bool {
	return c.Subject == other.Subject && (c.Key == other.Key || !strings.HasPrefix(c.Subject, GuestOf))
}
