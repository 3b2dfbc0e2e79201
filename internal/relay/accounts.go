package relay

import (
	"context"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/limits"
)

// exempt reports whether a token has no limits. One that administers every manuscript could delete them all anyway.
func exempt(claims auth.Claims) bool { return claims.Grants["*"] >= auth.Admin }

// Account opens the account of a token's subject. Close it when done.
func (rl *Relay) Account(claims auth.Claims) *limits.Account {
	return rl.accounts.Open(claims.Subject, exempt(claims))
}

// requestBytes is what an API request counts for against its subject's rate, besides its body: 2,000 a second by default.
const requestBytes = 16 << 10

// PaceRequest waits while a subject is over its rate, and then charges it for an API request.
func (rl *Relay) PaceRequest(ctx context.Context, account *limits.Account) error {
	err := rl.PaceBytes(ctx, account, 0)
	if err == nil {
		account.Receive(requestBytes, rl.Env.Now())
	}
	return err
}

// PaceBytes charges a subject for bytes that have arrived, and waits while that is over its rate.
func (rl *Relay) PaceBytes(ctx context.Context, account *limits.Account, n int) error {
	wait := account.Receive(n, rl.Env.Now())
	if wait == 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return &limits.Error{Limit: limits.Rate, Reason: "too much has been sent at once"}
	}
}
