package manuscriptlog

import (
	"unicode/utf8"

	"github.com/stetsync/stet/text"
)

// A cut holds the old text, the new one, and that again as it is loaded back, with their garbage.
const (
	cutCopies       = 3
	bytesPerWeight  = 4        // that the edits since the snapshot take in each copy
	nestedMarkBytes = 10 << 10 // what each of 100,000 nested comments takes in all
	copiesOfText    = 10       // that a reading makes on its way to a file and back, with their garbage
)

// CutMemory returns about how many bytes it takes to load and cut the stored log's text. That is the usual figure, unless
// very many marks overlap; then it may be the worst.
func (a StoredLog) CutMemory() (usual, worst int64, err error) {
	size, err := a.footprint()
	usual = cutCopies*size.Bytes + a.layersMemory()
	return usual, usual + nestedMarkBytes*int64(size.Marks), err
}

// Memory is what work on a shelf may take, in bytes. With the zero value it has no limit, and nothing to spare.
type Memory struct {
	Formats int64 // of one copy of the text; beyond that it fails with text.ErrTooManyFormats
	Spare   int64 // for thawing several snapshots at once
}

// MemoryWithin returns that for work which has so many bytes in all, and some to spare.
func MemoryWithin(bytes, spare int64) Memory { return Memory{bytes / (cutCopies + 1), spare} }

// A Load is what a ledger knows of the entries that follow a snapshot.
type Load struct{ checkpoint, window uint64 }

// Load returns that of the log up to here.
func (l *Ledger) Load() Load { return Load{l.Checkpoint, l.Window.Weight} }

// ShelfMemory returns CutMemory's usual figure, if the text is on a shelf in the snapshot and after every entry. It is given the Load at the
// stored log's end, and reads the entries only if they have a checkpoint.
func (a StoredLog) ShelfMemory(load Load) (usual int64, staysShelved bool, err error) {
	if load.checkpoint > a.Base {
		if staysShelved = a.staysShelved(); staysShelved {
			usual, _, err = a.CutMemory()
		}
		return usual, staysShelved, err
	}
	usual, _, err = StoredLog{Base: a.Base, Snapshot: a.Snapshot}.CutMemory()
	return usual + cutCopies*bytesPerWeight*int64(load.window), a.HoldsShelf(), err
}

// mostTimesHot is how much a text that is thawed is taken to weigh at most, against one with only the hot pins.
const mostTimesHot = 5

// layersMemory is what a shelf's pins add to a text that is thawed from it: the hot ones, and a few returning laptops'.
func (a StoredLog) layersMemory() int64 {
	ledger, encoded, _ := a.start()
	shelf, err := text.OpenShelf(encoded)
	if err != nil {
		return 0
	}
	thawed := min(shelf.Weights(0).Content, mostTimesHot*shelf.Weights(ledger.Shelving.HotFrom).Content)
	return 2 * bytesPerWeight * int64(thawed-shelf.Weights(shelf.Cut()).Content)
}

// footprint is that of the snapshot, with all that the entries add.
func (a StoredLog) footprint() (size text.Footprint, _ error) {
	ledger, encoded, err := a.start()
	if err != nil {
		return size, err
	}
	if encoded != nil {
		if size, err = text.FootprintOf(encoded); err != nil {
			return size, err
		}
	}
	err = a.Each(ledger.Index, a.Last(), func(e *Entry) error {
		if e.Kind == Adopt {
			_, encoded, err := SplitSnapshot(e.Snapshot)
			if err != nil {
				return err
			}
			adopted, err := text.FootprintOf(encoded)
			size.Bytes += adopted.Bytes
			size.Marks += adopted.Marks
			size.Text += adopted.Text
			return err
		}
		size.Bytes += bytesPerWeight * int64(text.Weight(e.Edits))
		for i := range e.Edits {
			size.Text += int64(len(e.Edits[i].Text))
			if e.Edits[i].Kind == text.Mark {
				size.Marks++
			}
			size.Marks += len(e.Edits[i].Ranges)
		}
		return nil
	})
	return size, err
}

// LoadMemory is CutMemory for one copy of the text. Converting it takes some more besides.
func (a StoredLog) LoadMemory() (usual, worst, besides int64, err error) {
	size, err := a.footprint()
	return size.Bytes, size.Bytes + nestedMarkBytes*int64(size.Marks)/cutCopies, copiesOfText * size.Text, err
}

// LoadsWithin reports whether the ledger alone shows that loading its text takes no more than so many bytes.
func (l *Ledger) LoadsWithin(memory int64) bool {
	exact := l.Sealed == l.Checkpoint && l.Weight < light
	return exact && l.mostToLoad() <= memory
}

// GrowsWithin reports whether the ledger shows that its text takes no more than so many bytes beyond that of an earlier one.
func (l *Ledger) GrowsWithin(earlier *Ledger, memory int64) bool {
	isWeighed := l.Sealed == l.Checkpoint || l.Checkpoint <= earlier.Index
	return isWeighed && l.mostToLoad()-earlier.mostToLoad() <= memory
}

func (l *Ledger) mostToLoad() int64 {
	const mostPerWeight = 16
	return int64(mostPerWeight*(l.Weight+l.Window.Weight) + nestedMarkBytes*l.Window.Marks)
}

// TryToLoad is Try for one copy of the text.
func (a StoredLog) TryToLoad(memory int64) error { return a.Try(memory * cutCopies) }

// Try loads the stored log's text and drops it. It gives up if overlapping marks would make a cut take over so many bytes.
func (a StoredLog) Try(memory int64) error {
	ledger, encoded, err := a.start()
	if err != nil {
		return err
	}
	if text.IsShelf(encoded) { // that has been loaded before, so only the entries are in doubt
		s, err := a.At(a.Base)
		if err != nil {
			return err
		}
		encoded = s.Doc.Snapshot()
	}
	return text.Trial(encoded, memory/(cutCopies+1), func(doc *text.Doc) error {
		s, _ := (&whole{ledger: ledger, doc: doc}).state(func() ([]uint32, error) { return a.pinsUsedAfter(a.Base) }) // it has no shelf to thaw
		return doc.Batch(func() error { return a.Each(ledger.Index, a.Last(), s.Apply) })
	})
}

// start returns the parts of the stored log's snapshot. If there is none, the text is nil.
func (a StoredLog) start() (ledger *Ledger, encoded []byte, err error) {
	if len(a.Snapshot) == 0 {
		return NewLedger(), nil, nil
	}
	return SplitSnapshot(a.Snapshot)
}

// LeastLength returns how many characters the snapshot's text has at least, without loading it.
func (a StoredLog) LeastLength() (int, error) {
	ledger, encoded, err := a.start()
	if err != nil || encoded == nil || ledger.Window.Edits > 0 { // only a cut leaves no hidden text among the bytes
		return 0, err
	}
	size, err := text.FootprintOf(encoded)
	return int(size.Text / utf8.UTFMax), err
}
