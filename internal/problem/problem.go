// Package problem is how the code behind the HTTP API refuses a request.
package problem

import "fmt"

// An Error is the body of every answer that is not a success.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// New returns an Error with an HTTP status. Its message says what to do.
func New(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}
