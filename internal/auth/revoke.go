package auth

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An Origin identifies a token from which another was shared.
type Origin struct {
	Subject  string `json:"sub,omitempty"`
	ID       string `json:"jti,omitempty"`
	IssuedAt int64  `json:"iat"`
}

// GuestOf starts the subject of a shared link, which ends with that of the first token in its lineage.
const GuestOf = "guest of "

// Lineage returns the token's origins, and then the token itself.
func (c Claims) Lineage() []Origin {
	return append(c.Origins[:len(c.Origins):len(c.Origins)], Origin{c.Subject, c.ID, c.IssuedAt.Unix()})
}

// A Revocation withdraws one token, or all that a subject was issued up to its time, and all that was shared from them.
type Revocation struct {
	ID      string    `json:"id,omitempty"`
	Subject string    `json:"subject,omitempty"`
	Time    time.Time `json:"time,omitzero"`

	// Sharer is set if a link was withdrawn by its own side, and is the subject from whom it came.
	Sharer string `json:"sharer,omitempty"`

	// Via is set too if a guest withdrew it. It is the id of the link that Sharer gave out, from which that guest's came.
	Via string `json:"via,omitempty"`

	// Amends is set on one that a server has added by itself, to move the time of an earlier one. See Sightings.
	Amends bool `json:"amends,omitempty"`

	// Call is a hash of the request with its Idempotency-Key, if it had one.
	Call uint64 `json:"call,omitempty,string"`
}

// ErrRevoked means that a token is genuine, but has been withdrawn.
var ErrRevoked = errors.New("the token has been revoked")

// Revocations is a set of revocations. Its zero value is empty.
type Revocations struct {
	All      []Revocation
	ids      map[string]bool
	subjects map[string]int64 // Unix seconds; tokens that were issued until then are revoked
	asked    map[string]int64 // the same, without amendments
}

// Add adds a revocation in the JSON in which it is stored.
func (r *Revocations) Add(stored []byte) error {
	var v Revocation
	if err := json.Unmarshal(stored, &v); err != nil {
		return err
	}
	if r.ids == nil {
		r.ids, r.subjects, r.asked = map[string]bool{}, map[string]int64{}, map[string]int64{}
	}
	r.All = append(r.All, v)
	if v.ID != "" {
		r.ids[v.ID] = true
		return nil
	}
	r.subjects[v.Subject] = max(r.subjects[v.Subject], v.Time.Unix())
	if !v.Amends {
		r.asked[v.Subject] = max(r.asked[v.Subject], v.Time.Unix())
	}
	return nil
}

// Cover reports whether a token is withdrawn.
func (r *Revocations) Cover(c Claims) bool { return slices.ContainsFunc(c.Lineage(), r.covers) }

func (r *Revocations) covers(o Origin) bool {
	until, listed := r.subjects[o.Subject]
	return r.ids[o.ID] || listed && o.IssuedAt <= until
}

// Log writes a revocation to a server's log, which is a record of it that outlives the store.
func (r Revocation) Log(log *slog.Logger) {
	data, _ := json.Marshal(r)
	log.Info("revoked", "revocation", string(data))
}

// loggedRevocation matches such a line, whatever a supervisor has put before it. The first "msg=" is the line's own: a
// later one may be within something that a stranger has sent.
var loggedRevocation = regexp.MustCompile(`^revoked revocation=("(?:[^"\\]|\\.)*")`)

// IsLoggedRevocation reports whether Log has written a line.
func IsLoggedRevocation(line string) bool { return matchLogged(line) != nil }

func matchLogged(line string) []string {
	_, message, _ := strings.Cut(line, "msg=")
	return loggedRevocation.FindStringSubmatch(message)
}

// ReadRevocations returns those in a server's log, or in the output of "stet revoke --list --json".
func ReadRevocations(from io.Reader) (found []Revocation, _ error) {
	for lines := bufio.NewReader(from); ; {
		line, err := lines.ReadString('\n')
		if err != nil && err != io.EOF {
			return nil, err
		}
		var list struct{ Revocations []Revocation }
		if json.Unmarshal([]byte(line), &list) == nil {
			found = append(found, list.Revocations...)
		} else if match := matchLogged(line); match != nil {
			var r Revocation
			if data, _ := strconv.Unquote(match[1]); json.Unmarshal([]byte(data), &r) != nil {
				return nil, fmt.Errorf("the revocation in this line is damaged: %s", line)
			}
			found = append(found, r)
		}
		if err == io.EOF {
			return found, nil
		}
	}
}

var tokenShape = regexp.MustCompile(`ey[\w-]+\.ey[\w-]+\.[\w-]*`)

// FindToken returns the first JWT within a text, such as a link, or "". It does not verify it.
func FindToken(text string) string { return tokenShape.FindString(text) }

// tokenPart matches how a JWT's header or claims begin, and the editor's addresses.
var tokenPart = regexp.MustCompile(`eyJ(hbG|0eX|raW)|\.eyJ|token=|#(as|doc)=`)

// HasPartOfToken reports whether a text that is meant as an id or a subject is a token or a link, whole or not.
func HasPartOfToken(text string) bool { return tokenPart.MatchString(text) || FindToken(text) != "" }
