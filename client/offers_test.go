package client_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/text"
)

// A handWire is a connection on which Mallory, who has an ordinary writer's token, speaks the protocol by hand.
type handWire struct {
	site *novelSite
	conn *websocket.Conn
}

func (s *novelSite) dial() *handWire {
	dialer := websocket.Dialer{Subprotocols: release.Sync.Names()}
	conn, _, err := dialer.Dial("ws"+strings.TrimPrefix(s.URLs[0], "http")+"/v1/sync", nil)
	check(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	w := &handWire{s, conn}
	w.write(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(s.token("mallory", auth.Write))})
	w.write(protocol.Frame{Kind: protocol.FrameOpen, Channel: 1, Data: []byte("novel")})
	w.send(protocol.Hello{Key: protocol.Key{1}}.Encode())
	return w
}

func (w *handWire) write(f protocol.Frame) {
	_ = w.conn.WriteMessage(websocket.BinaryMessage, f.Append(nil))
}

func (w *handWire) send(msg []byte) {
	w.write(protocol.Frame{Kind: protocol.FrameData, Channel: 1, Data: msg})
}

// next returns the owner's next message.
func (w *handWire) next() []byte {
	w.conn.SetReadDeadline(time.Now().Add(syncPatience))
	for {
		_, msg, err := w.conn.ReadMessage()
		check(w.site.t, err)
		if f, _, _ := protocol.NextFrame(msg); f.Channel == 1 {
			return f.Data
		}
	}
}

// look reads the novel, and returns its state with the service's attestation, as every laptop gets them.
func (s *novelSite) look() (manuscriptlog.State, protocol.Attestation) {
	w := s.dial()
	defer w.conn.Close()
	w.send(protocol.Ask{Number: 1, Holds: manuscriptlog.NoCut}.Encode())
	answer := apitest.Must(protocol.DecodeAnswer(apitest.Must(protocol.DecodePart(w.next())).Data))
	state := apitest.Must(answer.StoredLog.At(answer.StoredLog.Last()))
	return state, protocol.Attestation{Position: state.Ledger.Position(), MAC: answer.MAC}
}

// forgeEra puts an edit of the given era in a state's text, and not in its ledger.
func forgeEra(era uint32) func(*manuscriptlog.State) {
	return func(s *manuscriptlog.State) {
		stamp := text.Stamp{Cut: s.Doc.Cut(), Era: era, Replica: 1, Tick: 1}
		_ = s.Doc.Apply(text.Edit{Stamp: stamp, Kind: text.Mark, At: text.Name{Number: 1 << 20}, Key: text.Key{Type: "bold"}}) // it names nothing
	}
}

// forgeLastCut makes a state empty, and at the highest cut that a snapshot can have.
func forgeLastCut(s *manuscriptlog.State) {
	const last = math.MaxInt32 - 2
	s.Doc = emptyTextWithCuts([]uint32{last})
	s.Ledger.Pins = []manuscriptlog.Pin{{Cut: last}}
	s.Ledger.Members = nil
}

// Mallory looks at the novel once after the backup, and after the restore offers a forged state. The guarantees allow
// that to replace the text, as her edits could have. It must not do what no edit can.
func TestAForgedStateDoesNoMoreThanEditsCould(t *testing.T) {
	for name, c := range map[string]struct {
		forge       func(*manuscriptlog.State)
		endRecovery bool
	}{
		"control: no forgery":                  {forge: func(*manuscriptlog.State) {}},
		"the last era, so edits are refused":   {forge: forgeEra(text.MaxEra)},
		"an era that the ledger does not have": {forge: forgeEra(1000)},
		"the last cut, so none can follow":     {forge: forgeLastCut, endRecovery: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann := writtenNovel(t)
			monday := s.backUp()
			ann.goOffline()
			s.join("ben").goOffline() // so that the log goes on after the backup
			state, attestation := s.look()
			s.restore(monday)
			c.forge(&state)
			s.offer(state, attestation)
			if c.endRecovery {
				s.endRecovery()
				go s.Servers[0].Call(s.Ctx, "novel", link.Cut, 0)
				time.Sleep(time.Second)
			}

			if err := ann.trySync(); err != nil {
				t.Fatalf("Ann cannot sync (%v), after the alarms %.200q", err, fmt.Sprint(ann.told(client.Alarm)))
			}
			if err := ann.Insert(0, "x"); err != nil {
				t.Fatalf("Ann's edit is refused: %v", err)
			}
			if err := ann.trySync(); err != nil {
				t.Fatalf("Ann's edit is not saved (%v), after %d alarms, and with %d copies of the book on her disk",
					err, len(ann.told(client.Alarm)), len(apitest.Must(ann.laptop.Copies())))
			}
		})
	}
}

func (s *novelSite) offer(state manuscriptlog.State, attestation protocol.Attestation) {
	w, snapshot := s.dial(), state.Snapshot()
	for sent := 0; ; {
		data := snapshot[sent:min(len(snapshot), sent+protocol.PartBytes)]
		w.send(protocol.Offer{Attestation: attestation, Part: protocol.Part{Ask: 1, Offset: sent, Total: len(snapshot), Data: data}}.Encode())
		sent += len(data)
		if answer := protocol.DecodeRefusal(w.next()); answer != nil {
			s.t.Logf("an offer of %d bytes is answered: %v", len(snapshot), answer)
			return
		}
	}
}

// The MAC is there "so that nobody can keep honest laptops' states out by claiming to be further". Ann has read further
// than Mallory, and she alone has her last chapter.
func TestAForgedStateKeepsNoFurtherStateOut(t *testing.T) {
	for name, forge := range map[string]func(*manuscriptlog.Ledger){
		"control: no forgery": func(*manuscriptlog.Ledger) {},
		"a branch that never was": func(l *manuscriptlog.Ledger) {
			l.Index--
			_ = l.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Restore, ID: 12345, Number: l.Index})
		},
		"that, and a deletion that never was": func(l *manuscriptlog.Ledger) {
			l.Index--
			_ = l.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Restore, ID: 12345, Number: l.Index})
			l.Erasures++
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			monday := s.backUp()
			s.join("ben").goOffline()
			state, attestation := s.look()
			ann.typeAfter("Seven nuts.", "\nAnn's last chapter.")
			ann.sync()
			ann.goOffline()
			s.restore(monday)
			forge(state.Ledger)
			s.offer(state, attestation)

			ann.sync()
			if got, why := s.read().Text(), ann.told(client.FellBack); !strings.Contains(got, "last chapter") || len(why) > 0 {
				t.Errorf("the novel reads %q; Ann's fallbacks are %q, and she has %d copies", got, why, len(apitest.Must(ann.laptop.Copies())))
			}
		})
	}
}

// Mallory has never read the lost log. She begins two offers of 64 MiB, and sends an empty part of each every second.
// One every 30 s would do.
func TestOffersThatNeverComeKeepNoLaptopOut(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	ann.sync()
	ann.goOffline()
	s.restore(monday)

	_, attestation := s.look()
	part := protocol.Offer{Attestation: attestation, Part: protocol.Part{Ask: 1, Total: protocol.MaxOffer}}.Encode()
	for range 2 {
		w := s.dial()
		w.send(part)
		w.next()
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				w.send(part)
			}
		}()
	}
	if err := ann.trySync(); err != nil {
		t.Fatalf("Ann cannot sync: %v, with %+v", err, ann.Status())
	}
	s.expectText(paragraphsWith("Two", "Two ripe"))
}

// Cat may only comment. She anchors one comment to the same letter 210,000 times, within the default limits.
func TestOnlyTimeOrAnOperatorEndsARecovery(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	ann.sync()
	ann.goOffline()
	s.restore(monday)

	cat := s.open(t.TempDir(), client.Options{Token: s.token("cat", auth.Comment)})
	cat.sync()
	comment := delta.Attribute{Type: "comment", Name: strings.Repeat("c", text.MaxLabel), Value: "true"}
	for range 210_000 {
		check(t, cat.Mark(1, 1, comment))
	}
	s.Eventually("her comments are saved, or must wait", func() bool { status := cat.Status(); return status.Settled || status.Refusal != nil })
	cat.goOffline()

	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", ""))
	if why := ann.told(client.FellBack); len(why) > 0 {
		t.Errorf("Ann is back within the recovery's hour, and fell back: %q", why)
	}
}

// Mallory's state is empty, and keeps 850,000 cuts. The server is then restarted. "other" is in the same partition as
// the novel, and Mallory has never opened it.
func TestAForgedStateLeavesItsPartitionReadable(t *testing.T) {
	s, ann := writtenNovel(t)
	other := s.Synced(ann.laptop, "other")
	check(t, other.Insert(0, "Another book."), other.WaitSaved(s.Ctx))
	monday := s.backUp()
	ann.goOffline()
	s.join("ben").goOffline()
	state, attestation := s.look()
	s.restore(monday)

	cuts := make([]uint32, 850_000)
	state.Ledger.Pins, state.Ledger.Members = nil, nil
	id := emptyPositionID()
	for i := range cuts {
		cuts[i] = uint32(i)
		state.Ledger.Pins = append(state.Ledger.Pins, manuscriptlog.Pin{Cut: uint32(i), ID: id, Era: text.MaxEra, Time: uint64(i%2) << 63})
	}
	state.Doc = emptyTextWithCuts(cuts)
	s.offer(state, attestation)
	time.Sleep(time.Second)

	if err := backup.Write(s.Ctx, io.Discard, s.store, nil); err != nil {
		t.Errorf("the cluster cannot be backed up: %v", err)
	}
	s.Stop()
	s.Start(server.Config{Store: s.store, Partitions: 1})
	ctx, cancel := context.WithTimeout(s.Ctx, syncPatience)
	defer cancel()
	other = apitest.Must(s.Laptop(client.Options{}).Manuscript("other"))
	if err := other.WaitSynced(ctx); err != nil || other.Text() != "Another book." {
		t.Errorf("after a restart the other book reads %q: %v", other.Text(), err)
	}
}

// emptyPositionID returns the id that a ledger stores in one byte, for a pin at index 0.
func emptyPositionID() uint32 { return uint32(xxhash.Sum64([]byte{0, 0})) }

// emptyTextWithCuts returns a text that keeps the given cuts. Taking so many would be slow, so it sets the fields.
func emptyTextWithCuts(cuts []uint32) *text.Doc {
	doc := text.New()
	fields := reflect.ValueOf(doc).Elem()
	*(*uint32)(fields.FieldByName("cut").Addr().UnsafePointer()) = cuts[len(cuts)-1]
	*(*[]uint32)(fields.FieldByName("pins").Addr().UnsafePointer()) = cuts
	return doc
}

// The cluster is restored onto a smaller machine. Loading Ann's state would end that node, and then the next.
func TestAnOfferThatDoesNotFitInMemoryWaitsAndIsReported(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	check(t, ann.Insert(0, strings.Repeat("x", 2<<20)))
	ann.sync()
	want := ann.Text()
	ann.goOffline()
	s.restore(monday)
	s.Stop()
	s.Start(server.Config{Store: s.store, Partitions: 1, CutMemory: 1 << 20})

	ann.laptop.SetOffline(false)
	node := s.Servers[0]
	s.Eventually("the offer is dealt with", func() bool {
		return len(node.Stuck()) > 0 || apitest.Must(node.Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Recovery.Adoptions > 0
	})
	if stuck := node.Stuck(); len(stuck) != 1 || !strings.Contains(stuck[0].Reason, "a laptop's state is too heavy") {
		t.Fatalf("it was loaded, and these are stuck: %v", stuck)
	}

	s.Stop()
	s.Start(server.Config{Store: s.store, Partitions: 1, CutMemory: 64 << 20})
	ann.sync()
	if s.read().Text() != want || len(ann.told(client.FellBack)) > 0 {
		t.Error("with more memory, her state is not adopted")
	}
}

func TestAnOfferThatDoesNotFitHoldsUpNoOther(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben.goOffline()
	ann.sync()
	check(t, ann.Insert(0, strings.Repeat("x", 2<<20)))
	ann.sync()
	want := ann.Text()
	ann.goOffline()
	s.restore(monday)
	s.Stop()
	s.Start(server.Config{Store: s.store, Partitions: 1, CutMemory: 1 << 20})

	ann.laptop.SetOffline(false)
	s.Eventually("her offer is found too heavy", func() bool { return len(s.Servers[0].Stuck()) > 0 })
	ben.sync()
	s.expectText(paragraphsWith("Two", "Two ripe"))

	s.Stop()
	s.Start(server.Config{Store: s.store, Partitions: 1, CutMemory: 64 << 20})
	ann.sync()
	if s.read().Text() != want || len(ann.told(client.FellBack)) > 0 {
		t.Error("with more memory, her state is not adopted over his")
	}
}
