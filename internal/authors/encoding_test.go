package authors

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stetsync/stet/internal/wire"
)

func FuzzDecode(f *testing.F) {
	ann, ben := Label{"ann", Typing, 500_000}, Label{"ben", Import, 0}
	sample := Record{3, 77, []Run{{ann, 5}, {ben, 1}, {ann, 300}, {Len: 2}}, map[clock][]stamped{{3, 9}: {{1, 4, ben}, {7, 7, ann}}}}
	encoded, _ := sample.Encode()
	if back, err := Decode(encoded); err != nil || !reflect.DeepEqual(back, sample) {
		f.Fatalf("it comes back as %+v, with %v", back, err)
	}
	f.Add(wire.Checked(encoded).Rest)
	f.Fuzz(func(t *testing.T, body []byte) {
		w := append(wire.Writer(nil), body...)
		r, err := Decode(w.Sum())
		if err != nil {
			return
		}
		again, _ := r.Encode()
		if back, err := Decode(again); err != nil || !reflect.DeepEqual(back.runs, r.runs) {
			t.Errorf("%+v comes back as %+v, with %v", r, back, err)
		}
	})
}

func TestARecordThatIsTooLargeLosesOnlyItsHours(t *testing.T) {
	var r Record
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 500_000 {
		r.runs = append(r.runs, Run{Label{[]string{"ann", "ben"}[i/250_000], Typing, 1 + random.Uint32N(1<<22)}, 2})
	}
	encoded, err := r.Encode()
	back, _ := Decode(encoded)
	if want := []Run{{Label{"ann", Typing, 0}, 500_000}, {Label{"ben", Typing, 0}, 500_000}}; err != nil || !reflect.DeepEqual(back.runs, want) {
		t.Errorf("it has %d runs, with %v", len(back.runs), err)
	}
}
