package delta

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
)

func parse(t testing.TB, s string) (d Delta) {
	t.Helper()
	if err := json.Unmarshal([]byte(s), &d); err != nil {
		t.Fatal(err)
	}
	return d
}

func plain(s string) Delta { return new(Builder).Insert(s, nil).Delta() }

func randomChange(r *rand.Rand) (a Attributes) {
	for _, m := range []Attribute{{"bold", "", "true"}, {"comment", "c1", "true"}, {"comment", "c2", "true"}, {"link", "", fmt.Sprintf(`"<%d>"`, r.IntN(2))}} {
		switch r.IntN(6) {
		case 0:
			m.Value = ""
			fallthrough
		case 1:
			a = append(a, m)
		}
	}
	return a
}

func randomPatch(r *rand.Rand, n int) Delta {
	var b Builder
	for range 1 + r.IntN(8) {
		k := min(n, r.IntN(9))
		switch r.IntN(4) {
		case 0:
			for range 1 + r.IntN(8) {
				b.Insert([]string{"a", "b", "the", " ", " ", "\n", "é", "😀", "字", ". ", `"`}[r.IntN(11)], Attributes(nil).Apply(randomChange(r)))
			}
			continue
		case 1:
			b.Delete(k)
		case 2:
			b.Retain(k, randomChange(r))
		default:
			b.Retain(k, nil)
		}
		n -= k
	}
	return b.Delta()
}

func randomDoc(r *rand.Rand) (d Delta) {
	for range 1 + r.IntN(6) {
		d = Compose(d, randomPatch(r, d.Len()))
	}
	return d
}

// sliced hides that a Source is a Delta.
type sliced struct{ Delta }

func TestLaws(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 1))
		doc := randomDoc(r)
		a, b := randomPatch(r, doc.Len()), randomPatch(r, doc.Len())
		da, db := Compose(doc, a), Compose(doc, b)
		same := func(law string, got, want Delta) {
			t.Helper()
			if !got.Equal(want) {
				t.Fatalf("seed %d: %s\ndoc  %v\na    %v\nb    %v\ngot  %v\nwant %v", seed, law, doc, a, b, got, want)
			}
		}
		same("JSON of a document", parse(t, da.String()), da)
		same("JSON of a patch", parse(t, a.String()), a)
		same("transform converges", Compose(da, Transform(a, b, true)), Compose(db, Transform(b, a, false)))
		next := randomPatch(r, da.Len())
		same("compose associates", Compose(doc, Compose(a, next)), Compose(da, next))
		same("invert", Compose(da, Invert(a, doc)), doc)
		same("invert from slices", Invert(a, sliced{doc}), Invert(a, doc))
		same("diff", Compose(da, Diff(da, db)), db)
		at := r.IntN(doc.Len() + 1)
		for _, stay := range []bool{true, false} {
			caret := Transform(a, new(Builder).Retain(at, nil).Insert("|", nil).Delta(), !stay)
			if got, want := TransformPosition(a, at, stay), caret.Len()-1; got != want {
				t.Fatalf("seed %d: position %d over %v is %d, want %d", seed, at, a, got, want)
			}
		}
	}
}

func TestJSON(t *testing.T) {
	for in, want := range map[string]string{
		`[{"insert":"<a>\n","attributes":{"link":"https://x?a\u0026b","comment":["c2","c1"],"bold":true}}]`: `[{"insert":"<a>\n","attributes":{"bold":true,"comment":["c1","c2"],"link":"https://x?a&b"}}]`,
		`{"ops":[{"insert":"a","attributes":{"bold":null,"comment":{"c1":true,"c2":null}}}]}`:               `[{"insert":"a","attributes":{"comment":["c1"]}}]`,
		`[{"retain":2,"attributes":{"bold":null,"comment":{"c2":null,"c1":true}}},{"delete":1}]`:            `[{"retain":2,"attributes":{"bold":null,"comment":{"c1":true,"c2":null}}},{"delete":1}]`,
		`null`: `[]`,
	} {
		if got := parse(t, in).String(); got != want {
			t.Errorf("%s\ngot  %s\nwant %s", in, got, want)
		}
	}
	for _, bad := range []string{`{}`, `[{"insert":{"image":"x"}}]`, `[{"retain":-1}]`, `[{"insert":"a","delete":1}]`, `[{"retain":1,"attributes":{"comment":[1]}}]`, `[{"retain":1,"attributes":7}]`, `[{"delete":1e18}]`} {
		if json.Unmarshal([]byte(bad), new(Delta)) == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

func ExampleCompose() {
	doc := Delta{{Insert: "Let it go"}}
	patch := new(Builder).Retain(7, nil).Delete(2).Insert("stand", Attributes{{Type: "bold", Value: "true"}}).Delta()
	fmt.Println(Compose(doc, patch))
	// Output: [{"insert":"Let it "},{"insert":"stand","attributes":{"bold":true}}]
}
