package protocol

import (
	"math"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

func FuzzDecodeCursor(f *testing.F) {
	const most = math.MaxUint32
	long := text.Name{Number: most, Stamp: text.Stamp{Cut: most, Era: most, Replica: math.MaxUint64, Tick: most}}
	other := long
	other.Number--
	for _, c := range []Cursor{{}, {7, 3, Selection{IsSet: true}}, {7, manuscriptlog.MaxNumber, Selection{true, most, long, other}}} {
		if got, err := DecodeCursor(c.Encode()); got != c || err != nil {
			f.Errorf("%+v comes back as %+v, %v", c, got, err)
		}
		f.Add(c.Encode())
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		c, err := DecodeCursor(msg)
		if err != nil {
			return
		}
		if again, err := DecodeCursor(c.Encode()); again != c || err != nil || len(c.Encode()) > MaxCursor {
			t.Errorf("%+v comes back from %d bytes as %+v, %v", c, len(c.Encode()), again, err)
		}
	})
}

func FuzzRoster(f *testing.F) {
	two := Roster(nil).Add(Presence{Data: []byte("here")}.Encode()).Add(Cursor{}.Encode())
	f.Add([]byte(two))
	f.Add([]byte(Roster(nil).Add(two)))
	f.Fuzz(func(t *testing.T, msg []byte) {
		_ = Roster(msg).Each(func(inner []byte) error {
			if !IsPresence(inner) || KindOf(inner) == MsgRoster {
				t.Errorf("a roster holds a message of kind %d", KindOf(inner))
			}
			return nil
		})
	})
}
