package load

import (
	"time"

	"github.com/stetsync/stet/internal/auth"
)

// tokenOf returns a laptop's token. Without the secret all share one, which had better be an operator's.
//
// With it, each laptop is another person's, and has a writer's usual limits once the stage is set. Until then it has
// none, since the stage writes in seconds what takes a person months.
func (r *run) tokenOf(laptop string) string {
	if r.Secret == nil {
		return r.Cluster.Token
	}
	claims := auth.Claims{Subject: laptop + "@load", Expires: time.Now().Add(48 * time.Hour)}
	if !r.limited.Load() && !r.diary.resumes() {
		claims.Grants = map[string]auth.Level{"*": auth.Admin}
	} else if !r.AskHook {
		claims.Grants = map[string]auth.Level{"*": auth.Write}
	}
	return r.Secret.Mint(claims)
}

// applyLimits gives each laptop a writer's token. The servers then close its channels, and it opens them again.
func (r *run) applyLimits() {
	if r.Secret == nil || r.diary.resumes() {
		return
	}
	r.limited.Store(true)
	parallel(r.ctx, 32, r.laptops, func(l *laptop) {
		if l.client != nil {
			l.client.SetToken(r.tokenOf(l.name))
		} else if l.light != nil {
			l.light.SetToken(r.tokenOf(l.name))
		}
	})
	r.sleep(500 * time.Millisecond) // until they have heard of that, they seem settled
	r.settle(r.docs)
}
