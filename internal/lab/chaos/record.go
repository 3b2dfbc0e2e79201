//go:build linux

package chaos

import (
	"fmt"
	"log"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// What a line of the record can say.
const (
	made     = "made"     // the laptop made Edit, in its Action
	acked    = "acked"    // it called every action up to Action acknowledged
	logged   = "logged"   // it heard that the log has its edit IDs[0] in Window
	received = "received" // it was sent the log's entry Index, with the edits IDs
	read     = "read"     // it showed Delta, holding each laptop's edits Upto a stamp
	final    = "final"    // the same, once everything had synced
	trouble  = "trouble"  // it refused an edit, or raised a notice
	pushed   = "pushed"   // a browser sent Edit
	typed    = "typed"    // a browser acknowledged typing the word in Reason
)

// An event is one line of the record of what laptops did and were told.
type event struct {
	Doc    string                  `json:"doc"`
	By     string                  `json:"by"`
	Time   int64                   `json:"t,omitzero"` // Unix milliseconds, if the event says in which Window the log has edits
	Is     string                  `json:"is"`
	Action uint64                  `json:"action,omitzero"`
	Edit   *replay.Line            `json:"edit,omitzero"`
	IDs    []replay.Stamp          `json:"ids,omitzero"`
	Window uint32                  `json:"window,omitzero"`
	Index  uint64                  `json:"index,omitzero"`
	Upto   map[string]replay.Stamp `json:"upto,omitzero"`
	Delta  jsontext.Value          `json:"delta,omitzero"`
	Reason string                  `json:"reason,omitzero"`
}

// A recorder writes the record of one run of a process. It buffers nothing, so kill -9 loses nothing: an edit is in
// the record before the laptop can store or send it. For power cuts, keep the record on a disk that is not cut.
type recorder struct{ file *os.File }

func newRecorder(dir string) (recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return recorder{}, err
	}
	file, err := os.CreateTemp(dir, "run-*.jsonl")
	return recorder{file}, err
}

func recordFiles(dir string) ([]string, error) {
	return filepath.Glob(filepath.Join(dir, "run-*.jsonl"))
}

func (r recorder) add(e event) {
	line, err := json.Marshal(&e)
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	if err != nil {
		log.Fatal(fmt.Errorf("cannot keep the record: %w", err))
	}
}

func stampOf(s text.Stamp) replay.Stamp {
	return replay.Stamp{uint64(s.Cut), uint64(s.Era), s.Replica, uint64(s.Tick)}
}

// A pulse is what a process of laptops prints every tenth of a second. Waits are the longest that ended in that
// time, in milliseconds from when the edit was due.
type pulse struct {
	Time      int64 `json:"t"` // Unix milliseconds, as the clock stood when the process started
	Acked     int   `json:"acked"`
	Saved     int   `json:"saved"`
	LocalWait int64 `json:"local_ms"`
	SavedWait int64 `json:"saved_ms"` // among the laptops that never go offline
}
