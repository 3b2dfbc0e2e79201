package api

import "github.com/stetsync/stet/internal/auth"

// RouteLevels returns the level that each route needs.
func RouteLevels() map[string]auth.Level {
	levels := map[string]auth.Level{}
	for _, r := range routes {
		levels[r.pattern] = r.level
	}
	return levels
}
