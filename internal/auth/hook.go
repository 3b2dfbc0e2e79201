package auth

// A Hook is the part of a token's access that the publisher's backend decides. The zero Hook leaves it nothing.
//
// A token without grants leaves it everything. A link that is shared from such a token leaves it one manuscript, and
// the backend is asked about the sharer. So the link never allows more than the sharer may still do.
type Hook struct {
	Subject string           // whom to ask about
	Most    map[string]Level // bounds the answer; by name or prefix, as grants are

	// Answers are the backend's, once somebody has asked. They are by name alone, so that an answer about a manuscript
	// called "a*" says nothing of "ab".
	Answers map[string]Level
}

// LeaveToHook returns the Hook of a token without grants.
func LeaveToHook(subject string) Hook {
	return Hook{Subject: subject, Most: map[string]Level{"*": Admin}}
}

// IsUnbounded reports whether it is the Hook of a token without grants.
func (h Hook) IsUnbounded() bool { return h.Most["*"] == Admin }

// AsksHook reports whether the backend could allow more on a manuscript than the token's grants do.
func (c Claims) AsksHook(doc string) bool { return highest(c.Hook.Most, doc) > highest(c.Grants, doc) }

// LevelGiven returns the level on a manuscript, given the backend's answer about it.
func (c Claims) LevelGiven(doc string, answer Level) Level {
	allowed := min(answer, highest(c.Hook.Most, doc))
	return max(allowed, highest(c.Grants, doc))
}

// add joins another token's Hook to this one.
func (h *Hook) add(other Hook) {
	if h.Most == nil && other.Most != nil {
		*h = Hook{Subject: other.Subject, Most: map[string]Level{}}
	}
	if other.Subject == h.Subject {
		raise(h.Most, other.Most)
	}
}

func raise(grants, by map[string]Level) {
	for pattern, level := range by {
		grants[pattern] = max(grants[pattern], level)
	}
}
