package load

import (
	"time"

	"github.com/stetsync/stet/internal/auth"
)

// tokenOf returns a laptop's token. Given the secret, each laptop is another person's, and has a writer's usual limits.
// Otherwise all share one, which had better be an operator's, since that has none.
func (c *Config) tokenOf(laptop string) string {
	if c.Secret == nil {
		return c.Cluster.Token
	}
	return c.Secret.Mint(auth.Claims{
		Subject: laptop + "@load", Expires: time.Now().Add(48 * time.Hour), Grants: map[string]auth.Level{"*": auth.Write},
	})
}
