// Package problem is how the code behind the HTTP API refuses a request.
package problem

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

// An Error is the body of every answer that is not a success.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`

	// The rest is for a refused import, so that a program can offer the way on in its own words.
	Code    Code      `json:"code,omitempty"`
	Reason  string    `json:"reason,omitempty"`  // the Message without its advice
	Base    string    `json:"base,omitempty"`    // an If-Match that lets the import through
	Earlier []Earlier `json:"earlier,omitempty"` // with WhichFile
}

// A Code says why an import was refused.
type Code string

const (
	Conflict  Code = "conflict"   // it cannot be merged with newer work
	Repeat    Code = "repeat"     // it would make changes again that somebody has taken back, or may have
	Deleted   Code = "deleted"    // the manuscript has been
	NoVersion Code = "no_version" // it does not say where it started
	TooMuch   Code = "too_much"   // it is empty, or would delete most of the text
	WhichFile Code = "which_file" // it may be a file that was imported before, edited further
)

// NotArchived is no refusal. The call has taken effect, but the archive is not known to have it.
const NotArchived Code = "not_archived"

// InTrash is the refusal of a call on a manuscript that is in the trash, or of a new one with its name.
const InTrash Code = "in_trash"

// NotInTrash is the refusal to delete a manuscript from the trash, since it is in use.
const NotInTrash Code = "not_in_trash"

// NotKept is the refusal of a call for a past that the cluster does not keep.
const NotKept Code = "not_kept"

// Busy is the refusal of a server that has more calls waiting than it can soon answer.
const Busy Code = "busy"

// NoSection says that the manuscript is there, but no such heading.
const NoSection Code = "no_section"

// NotStet is a client's own code, for an answer that came from a proxy or a gateway.
const NotStet Code = "not_stet"

// An Earlier is an import whose file may be the one that has now come again.
type Earlier struct {
	Base string    `json:"base"` // the If-Match that says so
	Name string    `json:"name"` // of the file
	Time time.Time `json:"time"`
}

func (e *Error) Error() string { return e.Message }

// New returns an Error with an HTTP status. Its message says what to do.
func New(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// NoManuscript is the answer for a name that has none.
func NoManuscript(name string) error {
	return New(http.StatusNotFound, "there is no manuscript %q; `stet list` shows those there are", name)
}

// Trashed is the answer for a book that is in the trash, or for its comments.
func Trashed(status int, name string) error {
	book := strings.TrimSuffix(name, "/comments")
	return &Error{Status: status, Code: InTrash, Message: fmt.Sprintf("%q is in the trash; `stet untrash` brings it back, and `stet delete` erases it and frees its name", book)}
}
