package auth

import (
	"encoding/json"
	"testing"
	"time"
)

// Ann's provider is ten seconds fast and gives tokens no id. After her revocation she signs in every half minute.
func TestARevokedSubjectGetsInAgainThoughItsMinterIsFast(t *testing.T) {
	var revoked Revocations
	var seen Sightings
	add := func(r Revocation) {
		if err := revoked.Add(must(json.Marshal(r))); err != nil {
			t.Fatal(err)
		}
	}
	began := time.Unix(1_800_000_000, 0)
	add(Revocation{Subject: "ann", Time: began})
	for after := 15 * time.Second; after < 2*time.Minute; after += 30 * time.Second {
		now := began.Add(after)
		token := Claims{Subject: "ann", IssuedAt: now.Add(10 * time.Second)}
		if seen.Note(token, now) == nil && !revoked.Cover(token) && !seen.Cover(token, &revoked) {
			return
		}
		for _, r := range seen.Escaping(&revoked, now) {
			add(r)
		}
	}
	t.Error("each refused token keeps her out for another minute")
}
