package versions

import (
	"time"

	"github.com/stetsync/stet/delta"
)

// Work is about how long a busy core takes. It is reckoned from sizes and not from a clock, so a server that is slow or
// has been paused makes the same versions as any other.
type work = time.Duration

const (
	// A write takes no further version once it has done this much. So it ends within its timeout, and if it loses a race
	// little has to be done again.
	workOfAWrite work = 2 * time.Second

	// No cut affords more than this, or it might be given up. It is enough for maxPerCut versions of a book with
	// 600,000 characters and 250,000 marks.
	workOfACut work = 150 * time.Second
)

// workToCopy is that of a few passes over a text: to write it out, or to take its digest.
func workToCopy(d delta.Delta) (w work) {
	for _, op := range d {
		w += work(150 + 10*len(op.Insert))
		for _, a := range op.Attributes {
			w += work(40 + len(a.Type) + len(a.Name) + len(a.Value))
		}
	}
	return w
}

// workToRead is that of ReadAnyhow, which takes several tries to shorten long marks.
func workToRead(r Reading) work {
	if len(r.Long) > 0 {
		return 16*workToCopy(r.Text) + work(2000*len(r.Long))
	}
	return workToCopy(r.Text)
}

// workToCompare is one text's share of a delta.Diff, which compares the marks of each character.
func workToCompare(d delta.Delta) (w work) {
	for _, op := range d {
		w += work(len(op.Insert)) * work(300+30*len(op.Attributes))
	}
	return w
}

// workToPack is that of compressing a patch and reading it back.
func workToPack(encoded []byte) work { return work(1000 * expandedSize(encoded)) }
