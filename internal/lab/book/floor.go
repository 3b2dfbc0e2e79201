package book

import (
	"github.com/stetsync/stet/delta"
	engine "github.com/stetsync/stet/text"
)

// Floor returns the bytes that a text and its visible formatting take with no history at all, in the encoding and under
// the compressor that the service stores snapshots with.
func Floor(reading delta.Delta) int {
	doc := engine.New()
	edits, err := engine.New().Edit(engine.Author{Replica: 1}, reading)
	for i := 0; i < len(edits) && err == nil; i++ {
		err = doc.Apply(edits[i])
	}
	if err == nil {
		_, err = doc.Compact(nil)
	}
	if err != nil {
		panic(err) // whatever a document reads as can be written
	}
	return len(doc.SnapshotSmall())
}
