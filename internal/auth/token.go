package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A Level is what a token allows on a manuscript. Each level includes those below it.
type Level uint8

const (
	None Level = iota
	Read
	Comment // anchors comments in the text, and adds to NAME/comments
	Suggest // imports files as tracked changes; on a sync connection it is Comment
	Write
	Admin
)

var levelNames = []string{"none", "read", "comment", "suggest", "write", "admin"}

func (l Level) String() string {
	if int(l) >= len(levelNames) {
		return fmt.Sprintf("level(%d)", uint8(l))
	}
	return levelNames[l]
}

// MarshalText returns the level's name.
func (l Level) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads a level's name.
func (l *Level) UnmarshalText(name []byte) error {
	i := slices.Index(levelNames, string(name))
	if i < 0 {
		return fmt.Errorf("unknown level %q: want none, read, comment, suggest, write or admin", name)
	}
	*l = Level(i)
	return nil
}

// Claims are what a token says. Times are kept to the second.
type Claims struct {
	Subject  string // who holds the token
	Name     string // what co-editors see them as; the subject if it is empty
	ID       string // tells this token from the subject's others
	IssuedAt time.Time
	Expires  time.Time
	Grants   map[string]Level // by manuscript name, or by a prefix followed by *
	Origins  []Origin         // the tokens that it was shared from, the first one first
	Hook     Hook             // what the publisher's backend may add to the grants
	Book     Book             // which manuscript of its name a link is for
	Nonce    string           // tells apart the guests of one link who give the same name; see KeyFor
}

// maxName bounds a display name, in bytes.
const maxName = 100

// DisplayName returns the name for the holder's cursor and comments.
func (c Claims) DisplayName() string {
	name := cmp.Or(c.Name, c.Subject)
	return strings.ToValidUTF8(name[:min(len(name), maxName)], "")
}

// CommentsSuffix makes the name of the manuscript that holds what people have said about another.
const CommentsSuffix = "/comments"

// Level returns the highest level that any grant, or an answer of the hook, gives on a manuscript.
func (c Claims) Level(doc string) Level { return c.LevelGiven(doc, c.Hook.Answers[doc]) }

func highest(grants map[string]Level, doc string) Level {
	level := grants[doc]
	for pattern, l := range grants {
		if prefix, ok := strings.CutSuffix(pattern, "*"); ok && strings.HasPrefix(doc, prefix) {
			level = max(level, l)
		}
	}
	return level
}

var (
	// ErrExpired means that a token is genuine, but its time has passed.
	ErrExpired = errors.New("the token has expired")
	// ErrInvalid means that a token is malformed, or was not signed with this cluster's secret.
	ErrInvalid = errors.New("the token is not valid")
	// ErrUnknownKey means that a token cannot be judged until the identity provider's keys have been fetched again.
	ErrUnknownKey = errors.New("the identity provider's key for this token has not been fetched yet")
)

type jwtClaims struct {
	jwt.RegisteredClaims
	Name    string           `json:"name,omitempty"`
	Grants  map[string]Level `json:"grants"`
	Origins []Origin         `json:"from,omitempty"`
	Hook    string           `json:"hook,omitempty"` // the grants hold only as far as the hook allows this subject
	Book    Book             `json:"book,omitzero"`
	Nonce   string           `json:"guest_nonce,omitempty"`
}

// Mint returns a signed token (a JWT) that carries c. If c has no grants, the hook decides: within c.Hook, if that is set.
func (s Secret) Mint(c Claims) string {
	j := jwtClaims{jwt.RegisteredClaims{Subject: c.Subject, ID: c.ID, ExpiresAt: jwt.NewNumericDate(c.Expires)}, c.Name, c.Grants, c.Origins, "", c.Book, c.Nonce}
	if c.Grants == nil && !c.Hook.IsUnbounded() {
		j.Grants, j.Hook = c.Hook.Most, c.Hook.Subject
	}
	if !c.IssuedAt.IsZero() {
		j.IssuedAt = jwt.NewNumericDate(c.IssuedAt)
	}
	return must(jwt.NewWithClaims(jwt.SigningMethodHS256, j).SignedString(s.derive("tokens")))
}

// Verify returns a token's claims, or ErrInvalid or ErrExpired. A token issued in the future is accepted, since the
// minter's clock may be ahead.
func (s Secret) Verify(token string, now time.Time) (Claims, error) {
	var j jwtClaims
	_, err := jwt.ParseWithClaims(token, &j, func(*jwt.Token) (any, error) { return s.derive("tokens"), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
		jwt.WithExpirationRequired(),
		jwt.WithTimeFunc(func() time.Time { return now }))
	if errors.Is(err, jwt.ErrTokenExpired) {
		return Claims{}, ErrExpired
	} else if err != nil {
		return Claims{}, fmt.Errorf("%w: %v", ErrInvalid, err)
	}
	if j.Grants == nil && j.Subject == "" {
		return Claims{}, fmt.Errorf("%w: without grants it needs a subject, for the access hook to be asked about", ErrInvalid)
	}
	c := Claims{Subject: j.Subject, Name: j.Name, ID: j.ID, Expires: j.ExpiresAt.Time, Grants: j.Grants, Origins: j.Origins, Book: j.Book, Nonce: j.Nonce}
	if j.IssuedAt != nil {
		c.IssuedAt = j.IssuedAt.Time
	}
	if c.IsGuest() && c.Book.IsZero() && len(j.Grants) > 0 {
		c.Book = bookOfOldLink(j.Grants)
	}
	if j.Grants == nil {
		c.Hook = LeaveToHook(c.Subject)
	} else if j.Hook != "" {
		c.Grants, c.Hook = nil, Hook{Subject: j.Hook, Most: j.Grants}
	}
	return c, nil
}

// MaxTokens is how many tokens one connection may present.
const MaxTokens = 32

// VerifyAll verifies one person's tokens, which are separated by spaces, and returns what they allow together. A person
// may have one link to each of several books, and one connection carries all of their manuscripts.
//
// The first valid token says who the person is. Tokens that are invalid or somebody else's are ignored, and if none is
// valid the error is the first one's. The claims expire with the first token that does; verify them again then.
func VerifyAll(tokens string, now time.Time, verify func(string, time.Time) (Claims, error)) (Claims, error) {
	list := strings.SplitN(tokens, " ", MaxTokens+1)
	if len(list) == 1 {
		return verify(tokens, now)
	}
	if len(list) > MaxTokens {
		return Claims{}, fmt.Errorf("%w: there are more than %d", ErrInvalid, MaxTokens)
	}
	var own []Claims
	var firstErr error
	for _, token := range list {
		c, err := verify(token, now)
		if errors.Is(err, ErrUnknownKey) {
			return Claims{}, err // or a renewed token would be ignored for as long as the connection lasts
		} else if err != nil {
			firstErr = cmp.Or(firstErr, err)
		} else if len(own) == 0 || c.Subject == own[0].Subject {
			own = append(own, c)
		}
	}
	if len(own) == 0 {
		return Claims{}, firstErr
	}
	all := Claims{Subject: own[0].Subject, Name: own[0].Name, Expires: own[0].Expires, Grants: map[string]Level{}}
	for _, c := range withoutOutdatedLinks(own) {
		raise(all.Grants, c.Grants)
		all.Hook.add(c.Hook)
		if c.Expires.Before(all.Expires) {
			all.Expires = c.Expires
		}
	}
	return all, nil
}
