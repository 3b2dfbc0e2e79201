package script

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/text"
)

const sample = `{"op":"insert","by":"a","at":0,"text":"é😀\n\""}
{"op":"mark","by":"a","doc":"d","t":-1.5,"at":3,"len":2,"type":"link","value":"https://x?a&b"}
{"op":"unmark","by":"b","t":0,"at":0,"len":1,"type":"bold"}
{"op":"cut"}
`

func readAll(r io.Reader) (steps []Step, err error) {
	err = Each(r, func(s Step) error { steps = append(steps, s); return nil })
	return steps, err
}

func TestAScriptSurvivesAGzippedFile(t *testing.T) {
	steps, err := readAll(strings.NewReader(sample))
	name := filepath.Join(t.TempDir(), "script.gz")
	w, errCreate := jsonl.Create(name)
	if err := errors.Join(err, errCreate, Write(w, slices.Values(steps)), w.Close()); err != nil {
		t.Fatal(err)
	}
	r, _ := jsonl.Open(name)
	defer r.Close()
	steps, err = readAll(r)
	var again bytes.Buffer
	if Write(&again, slices.Values(steps)); err != nil || again.String() != sample {
		t.Errorf("got %v\n%s", err, &again)
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for _, line := range []string{
		`{`, `{"op":"dance","by":"a"}`, `{"op":"insert","text":"x"}`, `{"op":"delete","by":"a","at":-1}`,
		`{"op":"delete","by":"a","len":1.5}`, `{"op":"mark","by":"a","type":"blink"}`, `{"op":"mark","by":"a","type":"comment"}`,
		`{"op":"mark","by":"a","type":"link","value":3}`, `{"op":"insert","by":"a","text":"\ud800"}`, "\xff",
	} {
		if _, err := readAll(strings.NewReader(sample + "\n" + line)); err == nil || !strings.HasPrefix(err.Error(), "line 6: ") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestEditsBecomeTheDocumentedLines(t *testing.T) {
	stamp := func(cut, tick uint32, replica uint64) text.Stamp {
		return text.Stamp{Cut: cut, Era: 1, Tick: tick, Replica: replica}
	}
	var got bytes.Buffer
	for _, e := range []text.Edit{
		{Stamp: stamp(0, 1, 1), Text: "Hi!"},
		{Stamp: stamp(1, 4, 2), Kind: text.Mark, Key: text.Key{Type: "bold"}, At: text.Name{Number: 1}},
		{Stamp: stamp(0, 4, 1), Kind: text.Mark, Key: text.Key{Type: "comment", Name: "c1"}, Value: "true",
			At: text.Name{Stamp: stamp(0, 1, 1)}, End: text.Name{Stamp: stamp(0, 2, 1)}, Through: true},
		{Stamp: stamp(1, 5, 2), Kind: text.Delete, Spans: []text.Span{{From: text.Name{Number: 2}, Len: 2}}},
	} {
		new(EditLine("doc", "a", &e)).Write(&got)
	}
	new(CutLine("doc", 1, false)).Write(&got)
	const want = `{"doc":"doc","op":"insert","by":"a","id":[0,1,1,1],"after":null,"text":"Hi!"}
{"doc":"doc","op":"mark","by":"a","id":[1,1,2,4],"type":"bold","value":null,"from":0,"before":null}
{"doc":"doc","op":"mark","by":"a","id":[0,1,1,4],"type":"comment","name":"c1","since":0,"value":true,"from":[0,1,1,1],"through":[0,1,1,2]}
{"doc":"doc","op":"delete","by":"a","id":[1,1,2,5],"spans":[{"from":1,"len":2}]}
{"doc":"doc","op":"cut","cut":1}
`
	if got.String() != want {
		t.Errorf("got\n%s", &got)
	}
}

func FuzzEach(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, script string) {
		steps, _ := readAll(strings.NewReader(script))
		var written bytes.Buffer
		Write(&written, slices.Values(steps))
		if again, err := readAll(&written); err != nil || !slices.Equal(steps, again) {
			t.Errorf("read %v, but then %v, %v", steps, again, err)
		}
	})
}
