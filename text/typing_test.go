package text_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stetsync/stet/text"
)

// The keys are as a hostile writer might log them: they repeat stamps, go back, and name what is not there.
func TestJoinedKeysReadAsTheKeysDo(t *testing.T) {
	joins := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		var keys, joined []text.Edit
		for range 6 {
			first, at := len(keys), text.Name{}
			stamp := text.Stamp{Era: 1 + random.Uint32N(2), Replica: 1 + random.Uint64N(2), Tick: 1 + random.Uint32N(8)}
			if len(keys) > 0 && random.IntN(3) > 0 {
				at.Stamp = keys[random.IntN(len(keys))].Stamp
			}
			for range 1 + random.IntN(4) {
				letters := []string{"a", "b", "é", "𠀀", "c", "d", "two", "\xff"}
				e := text.Edit{Stamp: stamp, Kind: text.Insert, At: at, Text: letters[random.IntN(len(letters))]}
				keys, at, stamp.Tick = append(keys, e), text.Name{Stamp: e.LastStamp()}, e.LastStamp().Tick+1
			}
			middle := first + random.IntN(len(keys)-first)
			joined = text.AppendJoined(text.AppendJoined(joined, keys[first:middle]...), keys[middle:]...)
		}
		joins += len(keys) - len(joined)
		want, got := text.New(), text.New()
		must(want.ApplyAll(keys))
		must(got.ApplyAll(joined))
		if !reflect.DeepEqual(got.Snapshot(), want.Snapshot()) || !reflect.DeepEqual(text.Unjoined(joined), keys) {
			t.Fatalf("seed %d: the keys give %q, and when they are joined %q", seed, want.Text(), got.Text())
		}
	}
	if joins < 2000 {
		t.Errorf("only %d keys were joined", joins)
	}
}

func TestAStretchOfTypingIsAFewEdits(t *testing.T) {
	d, by := text.New(), text.Author{Replica: 1}
	var window []text.Edit
	for i := range 2000 {
		key, err := d.Insert(by, i, "k")
		must(err)
		window = text.AppendJoined(window, key...)
	}
	if len(window) != 4 {
		t.Errorf("2,000 keys take %d edits", len(window))
	}
}
