package socket

import "testing"

func TestNeitherStrangersNorIdleProgramsCrowdTheOtherOut(t *testing.T) {
	t.Parallel()
	const room = 20
	for _, returned := range []bool{false, true} {
		var u unauthenticated
		u.enter(closable{key: "ann", close: func() {}, returned: returned}, room)
		u.enter(closable{key: "ann", close: func() {}}, room) // as when it falls idle
		for i := range 200 {
			u.enter(closable{key: i, close: func() {}, returned: !returned}, room)
		}
		if u.byKey["ann"] == nil || u.byKey[199] == nil || len(u.byKey) != room {
			t.Errorf("with returned %v, these are left: %v", returned, u.byKey)
		}
	}
}
