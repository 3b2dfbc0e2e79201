// Package unanswered keeps the Idempotency-Key of each call that has not succeeded, so that asking the same again is its repeat.
// web/src/keys.ts has the same rules.
package unanswered

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// After Lifetime without a try, asking the same is a new call.
const Lifetime = 24 * time.Hour

// A Try is one of a call. It has only hashes of what that asks.
type Try struct {
	Key    string
	Asked  string
	Target string // calls with the same one undo each other
	First  time.Time
	Last   time.Time
}

var changesText = regexp.MustCompile(`/(content\?.*|versions/\d+/(restore|revert))$`)

// New returns the first try of a call, given all else that it says.
func New(now time.Time, method, path string, says ...any) Try {
	t := Try{Key: rand.Text(), Asked: hash(method, path, says), First: now, Last: now}
	if t.Target = t.Asked; method != "POST" || changesText.MatchString(path) {
		t.Target = hash(changesText.ReplaceAllString(path, "/content"))
	}
	return t
}

func hash(values ...any) string {
	h := sha256.New()
	json.NewEncoder(h).Encode(values)
	return fmt.Sprintf("%x", h.Sum(nil))
}

// Among returns the try as a repeat, if it is that of one which has been kept.
func (t Try) Among(kept []Try) Try {
	if i := slices.IndexFunc(kept, func(old Try) bool { return old.Asked == t.Asked && t.Last.Sub(old.Last) <= Lifetime }); i >= 0 {
		t.Key, t.First = kept[i].Key, kept[i].First
	}
	return t
}

// Settles reports whether another is to be forgotten, now that this has succeeded. The caller has gone on from its earlier calls, so
// to ask for one of those again is to go back to it.
func (t Try) Settles(other Try) bool {
	return other.Target == t.Target && !other.First.After(t.First) || t.Last.Sub(other.Last) > Lifetime
}
