package sim

import (
	"fmt"
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

var (
	codeNames = map[protocol.Code]string{
		protocol.Malformed: "malformed", protocol.TooLarge: "too large", protocol.Unauthorized: "unauthorized",
		protocol.Expired: "expired", protocol.Denied: "denied", protocol.Deleted: "deleted", protocol.Moved: "moved",
		protocol.Unavailable: "unavailable", protocol.AskAgain: "ask again", protocol.StaleAsk: "stale ask",
		protocol.ConfirmFirst: "confirm first", protocol.Gap: "gap", protocol.CannotFollow: "cannot follow", protocol.Invalid: "invalid",
		protocol.OfferFirst: "offer first", protocol.NotAdopted: "not adopted", protocol.Incompatible: "incompatible",
		protocol.NotArchived: "not archived",
	}
	entryNames   = strings.Fields("edits confirm leave fallback grant cut seal retire term erase revive begin-backup end-backup restore adopt end-recovery end-after-loss mark-pin inherit - - graft")
	messageNames = strings.Fields("? hello ask push more presence part entries saved refusal offer push-part vouch push-first cursor spent roster")
)

func frames(msg []byte) (list []protocol.Frame) {
	for len(msg) > 0 {
		f, rest, err := protocol.NextFrame(msg)
		if err != nil {
			panic(err)
		}
		list, msg = append(list, f), rest
	}
	return list
}

func (w *world) traceFrames(who *machine, verb string, msg []byte) {
	if w.Trace == nil {
		return
	}
	for _, f := range frames(msg) {
		switch why := protocol.DecodeRefusal(f.Data); {
		case f.Kind == protocol.FrameOpen:
			w.say(who, "opens %s on channel %d", f.Data, f.Channel)
		case why != nil:
			w.say(who, "%s on channel %d: %s, %q", verb, f.Channel, codeNames[why.Code], why.Reason)
		case f.Kind == protocol.FrameData:
			w.say(who, "%s on channel %d: %s", verb, f.Channel, describeMessage(f.Data))
		}
	}
}

func describeMessage(msg []byte) string {
	if p, err := protocol.DecodePush(msg); err == nil {
		return fmt.Sprintf("push of item %d at entry %d: %s", p.Number, p.At.Index, describeEntry(&p.Entry))
	}
	if e, err := protocol.DecodeEntries(msg); err == nil {
		return fmt.Sprintf("entries %d to %d", e.Segment.After+1, e.Segment.Last)
	}
	return fmt.Sprintf("%s, %d bytes", messageNames[msg[0]], len(msg))
}

func describeEntry(e *manuscriptlog.Entry) string {
	s := entryNames[e.Kind]
	switch e.Kind {
	case manuscriptlog.Confirm:
		s += fmt.Sprint(" ", e.Cut)
	case manuscriptlog.Grant:
		s += fmt.Sprintf(" to %s (%x) for ask %x", e.Name, e.ID>>48, e.Number)
	case manuscriptlog.Cut:
		s += fmt.Sprint(" granted to members ", e.Granted)
	}
	return s + describeEdits(e.Edits)
}

func describeEdits(edits []text.Edit) (s string) {
	for _, e := range edits {
		s += fmt.Sprintf(" %d.%d.%03x.%d", e.Stamp.Cut, e.Stamp.Era, e.Stamp.Replica>>41, e.Stamp.Tick)
		switch e.Kind {
		case text.Insert:
			s += fmt.Sprintf("+%.80q", e.Text)
		case text.Delete:
			s += "-"
		case text.Mark:
			s += "=" + e.Key.Type
		default:
			s += fmt.Sprintf(" %s %.80q", kindNames[e.Kind], e.Text)
		}
	}
	return s
}
