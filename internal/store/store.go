// Package store is the narrow interface to Stet's replicated logs. Package raftstore implements it, and package datanode
// runs that on a real machine.
package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// A Store holds named logs of records. Every operation is linearizable, and may be called from any goroutine.
// Operations ride out failovers by retrying until their context ends.
type Store interface {
	// Append adds a record if the log still ends at after (the zero Pos for a new log), and returns once a quorum has
	// synced it. It returns ErrConflict if the log ends elsewhere. After any error the record may or may not be there.
	// The same data after the same position is the same append: repeating it succeeds until the record is trimmed.
	Append(ctx context.Context, log Log, after Pos, data []byte) (Pos, error)
	// Last returns a log's last record, or the zero Record if it has none.
	Last(ctx context.Context, log Log) (Record, error)
	// Peek returns the first PeekBytes of the data that Last would. Many may call it at once, however large that is.
	Peek(ctx context.Context, log Log) ([]byte, error)
	// Read returns every record still held whose number is from or more, in order and without gaps.
	Read(ctx context.Context, log Log, from uint64) ([]Record, error)
	// ReadPage is Read, but stops after the record that brings the data to so many bytes.
	ReadPage(ctx context.Context, log Log, from uint64, bytes int) ([]Record, error)
	// Trim discards the records before number keep, because those from there to end take their place. Their bytes leave
	// every disk within the store's sweep interval. It returns ErrConflict if the log has not reached end, or holds
	// another record there, as it may when a late call meets a store that has gone back in time.
	Trim(ctx context.Context, log Log, keep uint64, end Pos) error
	// List returns the names of the logs of one kind, sorted. It has all that existed when it was called, but is not atomic.
	List(ctx context.Context, kind Kind) ([]string, error)
	// History returns every epoch of every group. It includes all that any call had been answered when it was called, unless
	// the store has gone back in time. A ReadSet collects those answers.
	History(ctx context.Context) (History, error)
	// Changes returns some of the logs that have changed since a moment, at a cost that follows the changes in their group.
	// It returns ErrConflict if the group's history does not include the one that the caller has seen.
	Changes(ctx context.Context, q ChangeQuery) (Changes, error)

	// Announce tells those who listen to a topic something, at most once and without storing it. It does not block.
	Announce(topic string, data []byte)
	// Listen calls hear with each announcement on a topic until stop is called.
	Listen(topic string, hear func(data []byte)) (stop func())
}

// EchoTopic begins the topics on which a client listens to itself, to learn whether it is cut off from the store.
// Nodes in a zone that is cut off do not carry them.
const EchoTopic = "echo "

// A Log is the address of a log. Its name is any UTF-8 of up to 255 bytes.
type Log struct {
	Kind Kind
	Name string
}

// Kind separates logs whose traffic must not delay each other.
type Kind uint8

const (
	Partition  Kind = iota // a few logs; small, urgent appends; trimmed every few seconds
	Manuscript             // very many logs; appends of any size; records may stay for years
	Setting                // a few logs that rarely change
	Version                // one for each manuscript that has versions; as large as a manuscript's, and seldom written
	Image                  // one for each image of each manuscript; written once, in large records

	// Kinds is how many there are. A kind after Setting holds logs that are attached to a manuscript. Such a log has
	// the manuscript's name, perhaps followed by a NUL and more. A backup copies its records in order.
	Kinds
)

var kindNames = [Kinds]string{"partition", "manuscript", "setting", "version", "image"}

func (k Kind) String() string {
	if k >= Kinds {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Check returns an error if no log can have this address.
func (l Log) Check() error {
	if l.Kind >= Kinds || len(l.Name) > 255 || !utf8.ValidString(l.Name) {
		return fmt.Errorf("store: no log can be called %v %q", l.Kind, l.Name)
	}
	return nil
}

// Group returns which of a store's replicated groups holds the log. Each partition has two: first come the urgent ones,
// and then those for all other kinds. A partition's own log is named by its number.
func (l Log) Group(partitions int) int {
	hash := int(xxhash.Sum64String(l.Name) % uint64(partitions))
	if l.Kind != Partition {
		return partitions + hash
	}
	if number, err := strconv.Atoi(l.Name); err == nil && number >= 0 {
		return number % partitions
	}
	return hash
}

// OnePerGroup returns a log in each group, whose name is the prefix and a number.
func OnePerGroup(prefix string, partitions int) []Log {
	logs := make([]Log, 2*partitions)
	for n := 0; slices.Contains(logs, Log{}); n++ {
		for _, kind := range []Kind{Partition, Setting} {
			log := Log{kind, prefix + strconv.Itoa(n)}
			if group := log.Group(partitions); logs[group] == (Log{}) {
				logs[group] = log
			}
		}
	}
	return logs
}

// CheckAppend returns an error if the log's address is wrong, or the data too long.
func CheckAppend(log Log, data []byte) error {
	if len(data) > MaxRecord {
		return fmt.Errorf("store: a record of %d bytes is over the limit of %d", len(data), MaxRecord)
	}
	return log.Check()
}

// A Pos is a record's place in its log.
type Pos struct {
	Number uint64 // 1, 2, 3 and so on in each log
	Sum    uint64 // a checksum of the record, chained to the one before
}

// A Record is what one Append wrote.
type Record struct {
	Pos
	Data []byte
}

// PeekBytes is the most that Peek returns.
const PeekBytes = 320

// Head returns a copy of the part of a record's data that Peek would.
func (r Record) Head() []byte { return bytes.Clone(r.Data[:min(len(r.Data), PeekBytes)]) }

// MaxRecord is the most that one Append takes.
const MaxRecord = 2 << 20

var (
	// ErrConflict means that the log did not end where an append expected.
	ErrConflict = errors.New("store: the log has moved")
	// ErrDamaged means that no replica has a sound copy of a record.
	ErrDamaged = errors.New("store: damaged record")
)
