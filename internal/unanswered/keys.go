// Package unanswered keeps the Idempotency-Key of each call that has not succeeded, so that asking the same again is its repeat.
// Any later write to the same manuscript ends that.
// web/src/keys.ts has the same rules.
package unanswered

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// After Lifetime without a try, asking the same is a new call.
const Lifetime = 24 * time.Hour

// A Try is one of a call. It has only hashes of what that asks.
type Try struct {
	Key    string
	Asked  string
	Target string // the manuscript that it writes to; or else its path, or all that it asks
	First  time.Time
	Last   time.Time // when its last try began, or ended if it has

	IsUnderWay bool `json:"-"`
}

var ofManuscript = regexp.MustCompile(`^manuscripts/[^/?]+`)

// New returns the first try of a call, given its body and all else that it says. That must include the body, or a hash of it.
func New(now time.Time, method, path string, body []byte, says ...any) Try {
	t := Try{Key: rand.Text(), Asked: hash(method, path, says), First: now, Last: now}
	if book := writtenBy(path, body); book != "" {
		t.Target = hash(book)
	} else if t.Target = t.Asked; method != "POST" {
		t.Target = hash(path)
	}
	return t
}

// writtenBy returns the path of the manuscript that a call writes to, or "".
func writtenBy(path string, body []byte) string {
	book := ofManuscript.FindString(path)
	var asked struct {
		To     string
		DryRun bool `json:"dry_run"`
	}
	switch rest := path[len(book):]; {
	case rest == "/share", rest == "/cut", rest == "/anchors/find":
		return ""
	case rest == "/copy" && json.Unmarshal(body, &asked) == nil:
		return "manuscripts/" + protocol.NameInPath(asked.To)
	case strings.HasSuffix(rest, "/revert") && json.Unmarshal(body, &asked) == nil && asked.DryRun:
		return ""
	}
	return book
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

// Supersedes reports whether another call is to be forgotten, now that this one has been made, or may have been. If the caller
// has gone on from a failure, then to ask for that again is to go back to it. Calls that were under way together stay apart.
func (t Try) Supersedes(other Try) bool {
	hasGoneOn := other.Target == t.Target && !other.IsUnderWay && !other.Last.After(t.First)
	return other.Key != t.Key && hasGoneOn || t.Last.Sub(other.Last) > Lifetime
}
