package client

import (
	"errors"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/links"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

var (
	// ErrClosed means that the laptop has been closed, or has left the manuscript.
	ErrClosed = errors.New("closed")
	// ErrDisk is wrapped by the error of a disk that is full or failing. Edits still show, but are not acknowledged
	// or sent until it works again, which the laptop finds out by itself.
	ErrDisk = errors.New("cannot write to the laptop's disk")
	// ErrDamaged is wrapped by the error of a manuscript whose copy on the laptop cannot be read; see [Laptop.Recover].
	ErrDamaged error = replica.ErrDamagedDisk
	// ErrVersion is wrapped by the error of data that another version of Stet wrote. The data is left as it is.
	ErrVersion error = replica.ErrVersion

	// ErrReadOnly is the error of an edit to a manuscript that Options.ReadOnly names.
	ErrReadOnly error = replica.ErrReadOnly
	// ErrCommentOnly is the error of an edit that is not a comment's anchor, while Status.CommentOnly is set.
	ErrCommentOnly error = replica.ErrCommentOnly
	// ErrOthersAnchor means that a token which may not write would drop an anchor that another subject has made.
	ErrOthersAnchor error = replica.ErrOthersAnchor
	// ErrNotSynced is the error of an edit to a manuscript that the laptop has only read so far. It must sync once first.
	ErrNotSynced error = replica.ErrNoGrant
	// ErrLeft is the error of an edit while [Manuscript.Leave] waits, or once that has told the service.
	ErrLeft error = replica.ErrLeft
)

// Hooks report what happens to a manuscript. Any may be nil.
type Hooks struct {
	Status   func(Status)   // it has changed
	Notice   func(Notice)   // something that the user should be told
	Presence func(Presence) // a co-editor is there, has announced something new, or has gone; all go while the laptop is offline

	inside inside.Hooks
}

func init() {
	inside.Attach = func(hooks any, more inside.Hooks) { hooks.(*Hooks).inside = more }
	inside.Do = func(m any, f func(*replica.Manuscript) error) error { return m.(*Manuscript).do(f) }
}

// Status says where a manuscript's work is. An action is one call that made edits. They are counted from 1 since the
// laptop was opened.
type Status struct {
	Made         uint64 // the last action
	Acknowledged uint64 // the last action that is on the laptop's own disk
	Saved        uint64 // the last action that the service has saved
	Unsaved      int    // edits that the service has not saved, those of earlier runs included
	UnsentImages int    // images that the service has not saved

	Online      bool // the laptop is connected; until it is Following too, it is catching up
	Following   bool // it receives each edit as it is saved
	Settled     bool // it is following, and has nothing left to send
	Left        bool // the service keeps nothing more for its sake; see [Manuscript.Leave]
	PinExpires  bool // see [Options.PinExpiry]; it stays true until the service has heard otherwise
	CommentOnly bool // the service has said that the token may only comment
	MarksHidden bool // [Options.MarkLimit] has kept some mark from showing

	// AwaitsOwnEdits means that the first sync waits, since the service has been restored and lacks what the laptop wrote
	// before it left the manuscript. That lasts until its co-editors are back, or an operator ends the recovery. Tell the user.
	AwaitsOwnEdits bool

	Refusal    *Refusal // why the service will not sync the manuscript, if it will not
	LinkError  error    // why the laptop could not connect, or lost its connection; it keeps trying
	DiskError  error    // wraps ErrDisk while edits cannot be acknowledged
	ImageError error    // why the service will not take an image; the laptop keeps trying
}

func (m *Manuscript) status() Status {
	s := m.core.Status()
	following := s.Following && m.laptop.replica.Session(m.name) != 0 // the core hears of a session's end only after any task
	return Status{
		Made:           s.Made,
		Acknowledged:   s.Acknowledged,
		Saved:          s.Saved,
		Unsaved:        s.Unsaved,
		UnsentImages:   m.images.unsent,
		Online:         m.laptop.online,
		Following:      following,
		Settled:        s.Settled && following && !m.images.waiting(),
		Left:           s.Left,
		PinExpires:     s.PinExpires,
		CommentOnly:    s.CommentOnly,
		MarksHidden:    m.doc.MarksHidden(),
		AwaitsOwnEdits: s.AwaitsOwnEdits,
		Refusal:        refusalOf(s.Refusal),
		LinkError:      m.laptop.linkErr,
		DiskError:      m.diskErr,
		ImageError:     m.images.err,
	}
}

// A Refusal is why the service will not sync a manuscript. Edits stay on the laptop meanwhile.
type Refusal struct {
	Code   RefusalCode
	Reason string // for a person to read
}

func (r *Refusal) Error() string { return r.Reason }

// A RefusalCode tells a program what to do about a refusal.
type RefusalCode string

const (
	Unauthorized RefusalCode = "unauthorized" // the token is missing, forged or revoked
	Expired      RefusalCode = "expired"      // the token has expired
	Denied       RefusalCode = "denied"       // the token does not allow this
	Deleted      RefusalCode = "deleted"      // the manuscript has been deleted
	TooLarge     RefusalCode = "too large"    // the manuscript is full, or something else is over its limit
	Incompatible RefusalCode = "incompatible" // the laptop or the server must be upgraded; Reason says which
	NotArchived  RefusalCode = "not archived" // the manuscript will be left once the archive, or else a backup, has its edits
	Invalid      RefusalCode = "invalid"      // anything else, such as a name that is not allowed
)

var refusalCodes = map[protocol.Code]RefusalCode{
	protocol.Unauthorized: Unauthorized,
	protocol.Expired:      Expired,
	protocol.Denied:       Denied,
	protocol.Deleted:      Deleted,
	protocol.TooLarge:     TooLarge,
	protocol.Incompatible: Incompatible,
	protocol.NotArchived:  NotArchived,
}

func refusalOf(r *protocol.Refusal) *Refusal {
	if r == nil {
		return nil
	}
	code, known := refusalCodes[r.Code]
	if !known {
		code = Invalid
	}
	return &Refusal{Code: code, Reason: r.Reason}
}

// A Notice is something that the laptop's user should be told.
type Notice struct {
	Kind   NoticeKind
	Reason string      // for a person to read
	Copy   delta.Delta // with FellBack, what the laptop showed before; [Laptop.Copies] has it too
	Edits  []text.Edit // with FellBack and Reinserted, the edits that took the place of all that were unsent

	// Skipped lists, with FellBack, the changes that were not made. Reason quotes the first few.
	Skipped []Skipped
}

// A Skipped change is one that the fallback did not make, since others had changed that text. It is a deletion, unless a
// field says otherwise.
type Skipped struct {
	Format  bool   // a change of format
	Anchor  bool   // a lasting anchor
	Present bool   // a paragraph that was not added: the text has gained an equal one there, which may be this laptop's own
	Text    string // that it covered, within one paragraph
}

// A NoticeKind says what a notice is about.
type NoticeKind string

const (
	FellBack   NoticeKind = "fallback"   // edits could not be placed exactly, and were merged paragraph by paragraph
	Reinserted NoticeKind = "reinserted" // text from before the first sync was added as one insertion; nothing needs review
	Alarm      NoticeKind = "alarm"      // the laptop's state was wrong; it keeps its edits and loads the text afresh
	Refused    NoticeKind = "refused"    // Status has a new Refusal
	Dropped    NoticeKind = "dropped"    // an edit could not be kept, as a key for which the metadata has no room; Reason has what it set
)

var noticeKinds = map[replica.NoticeKind]NoticeKind{
	replica.FellBack:   FellBack,
	replica.Reinserted: Reinserted,
	replica.Alarm:      Alarm,
	replica.Refused:    Refused,
	replica.Dropped:    Dropped,
}

func (h *Hooks) notice(n replica.Notice) {
	if h.Notice == nil {
		return
	}
	notice := Notice{Kind: noticeKinds[n.Kind], Reason: n.Reason, Copy: links.WithoutScripts(n.Copy), Edits: n.Edits}
	for _, s := range n.Skipped {
		notice.Skipped = append(notice.Skipped, Skipped(s))
	}
	h.Notice(notice)
}

// A Presence is what a co-editor last passed to [Manuscript.Announce].
type Presence struct {
	Laptop        uint64 // tells co-editors apart
	Subject, Name string // from their token, so the service vouches for both
	Data          []byte // empty if the co-editor has gone
}

func (h *Hooks) presence(p protocol.Presence) {
	if h.Presence != nil {
		h.Presence(Presence{Laptop: p.Laptop, Subject: p.Subject, Name: p.Name, Data: p.Data})
	}
}
