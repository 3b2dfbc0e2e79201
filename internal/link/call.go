// Package link is the protocol between a relay and the owner of a partition: its frames, and the calls that an operator
// makes of a manuscript's owner.
package link

import (
	"context"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// An Op is something that an operator asks of a manuscript's owner.
type Op uint8

const (
	Stat   Op = iota
	Create    // make it, empty
	Cut       // take a cut now, and answer when its snapshot is saved
	Retire    // release a laptop's pins, in an entry with the receipt of any Opening that follows
	Erase     // delete it, and answer when its file, versions and images are gone

	PinAgain    // pin its newest cut for a backup that is about to read it; the id is a Ledger.PinRequest
	EndRecovery // adopt no more states for this manuscript, and cut it again
	Discard     // erase its text and make it again, with any Opening that follows, in one commit; its versions and images stay
	HoldCuts    // take no cut unasked for the given seconds, or with 0 go on again; it is forgotten if the owner changes

	// MayHaveSeenMarks is Done unless the given laptop is known to have read no mark that was logged since the newest cut.
	MayHaveSeenMarks
	// RepeatLeave releases the pin of a laptop that has left, if a restore or old disks have brought it back. Done means that
	// the pin may yet be there, since the manuscript still adopts states.
	RepeatLeave
	// LogRestore puts a manuscript in its owner's term, and on the branch of the cluster's last restore. Those otherwise
	// wait until it has something to log.
	LogRestore
	// Glance is Stat without the wait for a commit. Its ledger may be a stale owner's, or have entries that are never saved, so
	// it is good only for judging a manuscript's size.
	Glance
	// IsCutting is Done while a cut is under way or waits for its turn, unless the last try has failed.
	IsCutting
	// Trash logs the entry of the Opening that follows, unless its receipt is there. The id is an incarnation, and it is Done if
	// that is the present one, and could be put in that state. The book's comments have followed by then.
	Trash
	// FollowBook puts NAME/comments in the trash, or takes them out, as NAME is now.
	FollowBook

	// The rest are for the manuscript's partition, and load nothing. Their reports have an empty ledger.

	ReadBackupPoints // log the backup points that the cluster's record of backups now has
	AwaitArchive     // is Done once the archive, if there is one, has all that is saved; and not if ArchivePatience runs out first
	ForgetArchive    // release the archive's points, unless the owner ships to one
	Defer            // look at the manuscript once the given backup point is released; it may be forgotten if the owner changes soon
)

// ArchivePatience is how long a call or a leaving waits for the archive, before it is told that the archive lacks it.
const ArchivePatience = 15 * time.Second

// RefuseNotArchived is what a leaving is told then.
var RefuseNotArchived = protocol.Refuse(protocol.NotArchived, "all is saved, but the service cannot reach its archive, so this copy is kept until it can")

// A Report is the owner's answer, once what was asked is saved.
type Report struct {
	Done         bool // false if there was nothing to do: it exists already, is not there, the laptop or backup holds no pin, or a recovery forbids cuts
	Ledger       *manuscriptlog.Ledger
	BackupPoints manuscriptlog.BackupPoints // of its partition
	Stored       int                        // bytes in its file, and in the partition's log beyond that
	Connected    int                        // laptops
	Present      []uint64                   // their ids, if the call was WithPresence

	// Repeated means that Call sent the request more than once. So it may have been done, though Done is false.
	Repeated bool
}

// A Caller asks something of a manuscript's owner, and waits for the answer.
type Caller func(ctx context.Context, name string, op Op, id uint64) (Report, error)

// WithPresence, as the id of Stat or Glance, has it say which laptops are connected.
const WithPresence = 1

// UnlessFailing, as the id of AwaitArchive, has it give up at once if the archive is failing, or far behind.
const UnlessFailing = 1

// An Opening is logged in the commit of a Create or a Discard: one entry with a receipt, written for an empty text.
type Opening struct {
	Member string // the name of its laptop
	Entry  manuscriptlog.Entry
}

// Encode returns the call's body.
func (r Opening) Encode() (w wire.Writer) {
	w.Text(r.Member)
	r.Entry.Write(&w)
	return w
}

// ReadOpening is the inverse of Encode.
func ReadOpening(from *wire.Reader) *Opening {
	r := &Opening{Member: from.Text()}
	r.Entry.Read(from)
	from.Require(len(r.Entry.Receipts) == 1)
	return r
}
