package replica

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A scene is a short history, the same every time, which gives the fuzzers their seeds and their victims. Ann is
// following the log; Bob has missed a cut and has unsent edits.
type scene struct {
	testing.TB
	service  *service.Service
	ann, bob *actor
	up, down [][]byte // every message so far
}

type actor struct {
	*Manuscript
	link *service.Link
	disk [][]byte
}

func newScene(tb testing.TB) *scene {
	s := &scene{TB: tb}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	s.ann, s.bob = s.open(1, nil), s.open(2, nil)
	s.edit(s.ann)
	s.sync(s.ann)
	s.sync(s.bob)
	s.bob.link.Close()
	s.edit(s.bob)
	s.ok(s.service.Cut())
	s.sync(s.ann)
	s.edit(s.ann)
	s.sync(s.ann)
	s.bob.link = s.service.Connect(true)
	s.bob.Reset()
	s.bob.save()
	return s
}

func (s *scene) ok(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// open returns nil if the disk is damaged.
func (s *scene) open(seed uint64, disk [][]byte) *actor {
	l, err := Open(disk, Options{Random: rand.New(rand.NewPCG(seed, 0)).Uint64})
	if err != nil {
		return nil
	}
	return &actor{l, s.service.Connect(true), disk}
}

func (s *scene) edit(a *actor) {
	_, _ = a.Insert(0, strings.Repeat("é😀 text", 20)) // a damaged laptop may refuse
	_, _ = a.Mark(1, 4, delta.Attribute{Type: "comment", Name: "c", Value: "true"})
	_, _ = a.Mark(3, 9, delta.Attribute{Type: "bold", Value: "true"})
	_, _ = a.Delete(2, 5)
}

func (a *actor) save() {
	if w, ok := a.Flush(); ok {
		if w.Replace {
			a.disk = nil
		}
		a.disk = append(a.disk, w.Data)
		a.Durable(w.Number)
	}
}

// sync talks for a while, and returns the last error that the laptop had.
func (s *scene) sync(a *actor) (err error) {
	for range 8 {
		a.save()
		out := a.Poll()
		a.link.Send(out...)
		for _, msg := range a.link.Inbox {
			if e := a.Receive(msg); e != nil {
				err = e
			}
		}
		s.up, s.down, a.link.Inbox = append(s.up, out...), append(s.down, a.link.Inbox...), nil
	}
	return err
}

// summed makes the checksum right, so that a fuzzer gets past it; unsummed takes it off a seed.
func summed(b []byte) []byte   { return wire.Writer(slices.Clone(b)).Sum() }
func unsummed(b []byte) []byte { return b[:len(b)-4] }

// Whatever a laptop sends, the manuscript can still be cut, and other laptops still read what the service has.
func FuzzOwnerReceive(f *testing.F) {
	s := newScene(f)
	s.sync(s.bob)
	s.bob.Leave()
	s.sync(s.bob)
	for i := range len(s.up) - 1 {
		f.Add(s.up[i], s.up[i+1])
	}
	s = newScene(f)
	push := s.bob.Push(9)[1]
	f.Add(push, []byte{protocol.MsgPresence, 1})
	f.Add(push, protocol.Cursor{Count: 1, Selection: protocol.Selection{IsSet: true}}.Encode())
	part := func(from, to int) []byte {
		return protocol.PushPart{Part: protocol.Part{Ask: 7, Offset: from, Total: len(push), Data: push[from:to]}}.Encode()
	}
	f.Add(push, protocol.Inquiry{At: s.bob.Ledger().Place(), OpenMoves: manuscriptlog.OpenMoves{From: 1, Earlier: []text.Stamp{{Tick: 1}}}}.Encode())
	f.Add(part(0, 9), part(9, len(push)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := newScene(t)
		if annsHello := s.up[0][:1+len(protocol.Key{})]; bytes.HasPrefix(first, annsHello) {
			return // whoever has Ann's key is Ann
		}
		s.bob.link.Send(s.bob.Ask()[0], first, second)
		s.ok(s.service.Cut())
		s.edit(s.ann)
		s.ok(s.sync(s.ann))
		storedLog, err := s.service.StoredLog()
		s.ok(err)
		state, err := storedLog.At(storedLog.Last())
		s.ok(err)
		if !s.ann.Status().Settled || !state.Doc.Delta().Equal(s.ann.Doc().Delta()) {
			t.Errorf("Ann has %v and the service %v", s.ann.Doc().Delta(), state.Doc.Delta())
		}
	})
}

// Whatever a laptop is sent, whether it is following or waiting for an answer, its text stays sound.
func FuzzLaptopReceive(f *testing.F) {
	s := newScene(f)
	s.sync(s.bob)
	s.ok(s.service.Cut())
	s.sync(s.ann)
	for _, msg := range append(s.down, protocol.Refuse(protocol.CannotFollow, "why").Encode(), []byte{protocol.MsgSaved, 3, 1}) {
		f.Add(msg)
	}
	f.Add(protocol.Spent{At: s.ann.Ledger().Place(), Moves: []text.Stamp{{Tick: 1}}}.Encode())
	f.Fuzz(func(t *testing.T, msg []byte) {
		s := newScene(t)
		s.bob.Ask()
		s.edit(s.ann)
		for _, a := range []*actor{s.ann, s.bob} {
			_ = a.Receive(msg)
			s.edit(a)
			s.sync(a)
			s.ok(a.Doc().Verify())
		}
	})
}

func FuzzOpenLaptop(f *testing.F) {
	s := newScene(f)
	for _, a := range []*actor{s.ann, s.bob} {
		for i := range len(a.disk) - 1 {
			f.Add(unsummed(a.disk[i]), unsummed(a.disk[i+1]))
		}
		a.Resnapshot()
		a.save()
		s.edit(a)
		a.save()
		f.Add(unsummed(a.disk[0]), unsummed(a.disk[1]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := newScene(t)
		s.open(3, [][]byte{first})
		if a := s.open(3, [][]byte{summed(first), summed(second)}); a != nil {
			s.edit(a)
			s.sync(a)
			s.ok(a.Doc().Verify())
		}
	})
}

func FuzzArchive(f *testing.F) {
	s := newScene(f)
	s.sync(s.bob)
	storedLog, err := s.service.StoredLog()
	s.ok(err)
	f.Add(storedLog.Encode())
	storedLog.Segments = append(storedLog.Segments[:len(storedLog.Segments)-1], s.service.Owner().Tail(0))
	f.Add(storedLog.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		a, err := manuscriptlog.DecodeStoredLog(b)
		if err != nil {
			return
		}
		if len(a.Snapshot) > 4 {
			a.Snapshot = summed(unsummed(a.Snapshot))
		}
		if loaded, err := service.New(text.Pinned, a, 2); err == nil {
			s := &scene{TB: t, service: loaded}
			_ = loaded.Cut()
			a := s.open(1, nil)
			s.sync(a)
			s.edit(a)
			s.sync(a)
			_ = loaded.Cut()
		}
	})
}

func FuzzPushAndRefusal(f *testing.F) {
	for _, msg := range append(newScene(f).up, protocol.Refuse(protocol.Gap, "why").Encode()) {
		f.Add(msg)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := protocol.DecodePush(b); err == nil {
			if again, err := protocol.DecodePush(p.Encode()); err != nil || !bytes.Equal(p.Encode(), again.Encode()) {
				t.Errorf("%+v came back as %+v, %v", p, again, err)
			}
		}
		if e := protocol.DecodeRefusal(b); e != nil && !reflect.DeepEqual(e, protocol.DecodeRefusal(e.Encode())) {
			t.Errorf("%+v did not come back", e)
		}
	})
}

func FuzzReplicaFrames(f *testing.F) {
	for _, msg := range newScene(f).down[:3] {
		f.Add(protocol.Frame{Kind: protocol.FramePing}.Append(protocol.Frame{Kind: protocol.FrameData, Channel: 1, Data: msg}.Append(nil)))
	}
	f.Add(protocol.Frame{Kind: protocol.FrameClose, Channel: 1, Data: protocol.Refuse(protocol.Moved, "why").Encode()}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := NewLaptop(2, "token", rand.New(rand.NewPCG(1, 0)).Uint64)
		if _, err := r.Open("doc", nil, Options{}); err != nil {
			t.Fatal(err)
		}
		for now := time.Duration(1); now < time.Second; now += 200 * time.Millisecond {
			ready := r.Poll(now)
			for _, w := range ready.Writes {
				r.Durable(w.Name, w.Number)
			}
			if ready.Dial {
				r.Connected(now)
			} else {
				r.Receive(b, now)
			}
		}
	})
}
