package store

import (
	"context"
	"errors"
)

// ErrWithheld means that a store may be older than its archive, or is. The rest of the error says what to do.
var ErrWithheld = errors.New("the store serves nothing")

type unwitnessedKey struct{}

// Unwitnessed returns a context whose calls are answered in spite of ErrWithheld. It is for those who check or mend the store.
// Nothing that they read may reach a user.
func Unwitnessed(ctx context.Context) context.Context {
	return context.WithValue(ctx, unwitnessedKey{}, true)
}

// IsUnwitnessed reports whether a context is from Unwitnessed.
func IsUnwitnessed(ctx context.Context) bool { return ctx.Value(unwitnessedKey{}) != nil }
