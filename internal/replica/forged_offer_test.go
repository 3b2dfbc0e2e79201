package replica

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

var forgeries = flag.Int("forgeries", 1500, "how many random forged offers to try")

// A forger has read the lost log up to a point. Bob has read further, and he alone has the word "last".
type forger struct {
	*restored
	ledger      *manuscriptlog.Ledger
	doc         *text.Doc
	attestation protocol.Attestation
}

func newForger(tb testing.TB) *forger {
	s := &restored{scene: newScene(tb)}
	s.ok(s.sync(s.bob))
	s.service.BackUp()
	s.service.Commit()
	s.ok(s.sync(s.ann))
	backup, err := s.service.StoredLog()
	s.ok(err)
	s.ann.link.Close()
	s.save(s.bob, "lost words ")
	s.ok(s.service.Cut())
	s.ok(s.sync(s.bob))
	s.save(s.bob, "more ")
	for i, a := range []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "comment", Name: "c", Value: "true"}} {
		_, err := s.bob.Mark(2*i, 7, a)
		s.ok(err)
	}
	_, err = s.bob.Delete(6, 2)
	s.ok(err)
	s.ok(s.sync(s.bob))
	f := &forger{s, s.bob.Ledger().Clone(), s.bob.Doc().Logged(), s.bob.attestation}
	s.save(s.bob, "last ")
	for _, a := range []*actor{s.ann, s.bob} {
		a.options.OnNotice = func(n Notice) { s.notices = append(s.notices, n.Kind) }
	}
	s.restart(backup, 2)
	return f
}

// useOldMAC gives the forger the MAC that release 1.0 would have, which says nothing of the ledger.
func (f *forger) useOldMAC() {
	f.attestation.MAC = f.service.Host.Attester.MAC(f.attestation.Position)
}

// offer reports whether the forger's ledger is adopted, with the given bytes for its text.
func (f *forger) offer(doc []byte) bool { return f.offerWith(f.ledger.Encode(), doc) }

func (f *forger) offerWith(ledger, doc []byte) bool {
	w := append(wire.Writer("stet"), wire.Version)
	w.Bytes(ledger)
	w.Raw(doc)
	snapshot := w.Sum()
	offer := protocol.Offer{Attestation: f.attestation, Part: protocol.Part{Ask: 1, Total: len(snapshot), Data: snapshot}}
	f.service.Connect(true).Send(protocol.Hello{Key: protocol.Key{9}}.Encode(), offer.Encode())
	return f.service.Ledger().Recovery.Adoptions > 0
}

// checkBobIsAdopted checks that the further state still gets in, exactly.
func (f *forger) checkBobIsAdopted() {
	f.Helper()
	want := f.bob.Doc().Delta()
	f.ok(f.sync(f.bob))
	if got := f.bob.Doc().Delta(); !got.Equal(want) || len(f.notices) > 0 || !f.bob.Status().Settled {
		f.Fatalf("Bob shows %v, with the notices %v", got, f.notices)
	}
}

// checkAnnCanWork checks that an honest laptop's edits are saved, before a cut and after it, and that all read alike.
func (f *forger) checkAnnCanWork() {
	f.Helper()
	for _, word := range []string{"first ", "second "} {
		f.ok(f.sync(f.ann))
		f.save(f.ann, word)
		_, err := f.ann.Mark(0, f.ann.Doc().Len(), delta.Attribute{Type: "bold", Value: "true"})
		f.ok(err)
		f.ok(f.sync(f.ann))
		f.service.Owner().EndRecovery()
		f.ok(f.service.Cut())
		f.ok(f.sync(f.ann))
		stored, err := f.service.StoredLog()
		f.ok(err)
		state, err := stored.At(stored.Last())
		f.ok(err)
		if got := state.Doc.Delta(); !f.ann.Status().Settled || strings.Count(got.Text(), word) != 1 || !got.Equal(f.ann.Doc().Delta()) {
			f.Fatalf("the service reads %v, and Ann %v, with %+v and the notices %v", got, f.ann.Doc().Delta(), f.ann.Status(), f.notices)
		}
	}
	if slices.Contains(f.notices, Alarm) {
		f.Fatalf("Ann has had the notices %v", f.notices)
	}
}

func TestAForgedLedgerDoesNoHarmUnderAnOldMAC(t *testing.T) {
	otherBranch := func(f *forger) {
		f.ledger.Index--
		f.ok(f.ledger.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Restore, ID: 12345, Number: f.ledger.Index}))
	}
	for name, c := range map[string]struct {
		forge   func(*forger)
		adopted bool
	}{
		"no forgery":                {func(*forger) {}, true},
		"a branch that never was":   {otherBranch, false},
		"a deletion that never was": {func(f *forger) { f.ledger.Erasures++ }, true},
		"the last era": {func(f *forger) {
			f.ledger.Newest().Era = text.MaxEra
			f.ok(f.doc.Apply(text.Edit{Stamp: text.Stamp{Cut: f.doc.Cut(), Era: text.MaxEra, Replica: 1, Tick: 1}, Text: "x"}))
		}, false},
		"more cuts than entries": {func(f *forger) {
			for range f.ledger.Index {
				index := f.ledger.Index
				f.ok(f.ledger.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Cut, Policy: text.Off}))
				f.ledger.Index = index
				_, err := f.doc.Compact(f.ledger.Older())
				f.ok(err)
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForger(t)
			f.useOldMAC()
			c.forge(f)
			if adopted := f.offer(f.doc.Snapshot()); adopted != c.adopted {
				t.Errorf("adopted: %v", adopted)
			}
			f.checkBobIsAdopted()
			f.checkAnnCanWork()
		})
	}
}

// garble changes a few bytes of a text's snapshot, and mends its checksum.
func garble(r *rand.Rand, snapshot []byte) []byte {
	b := changeBytes(r, snapshot[:len(snapshot)-4])
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

func changeBytes(r *rand.Rand, b []byte) []byte {
	b = slices.Clone(b)
	for range 1 + r.IntN(3) {
		switch at := 2 + r.IntN(len(b)-2); r.IntN(6) {
		case 0:
			b[at] = b[2+r.IntN(len(b)-2)]
		case 1:
			b[at] = byte(r.IntN(math.MaxUint8))
		case 2:
			b[at] = byte(r.IntN(4))
		default:
			b[at] += byte(r.IntN(5) - 2)
		}
	}
	return b
}

// The ledger is the true one, since any other fails at the MAC. The text is not.
func TestRandomForgedTextsKeepNobodyOutAndStopNobody(t *testing.T) {
	n, adoptions := *forgeries, 0
	if testing.Short() {
		n /= 10
	}
	for seed := range uint64(n) {
		r := rand.New(rand.NewPCG(seed, 0))
		f := newForger(seeded{t, seed})
		forged := garble(r, f.doc.Snapshot())
		for tries := 0; tries < 20 && seed%4 > 0; tries++ { // most bytes do not even load
			if _, err := text.Load(forged); err != nil {
				forged = garble(r, f.doc.Snapshot())
			}
		}
		if f.offerWithinBudget(f.ledger.Encode(), forged) {
			adoptions++
		}
		if r.IntN(4) == 0 {
			f.checkBobIsAdopted()
		}
		f.checkAnnCanWork()
	}
	t.Logf("%d of %d were adopted", adoptions, n)
	if adoptions == 0 {
		t.Error("none was adopted")
	}
}

// Under the MAC of this release, no other ledger may be adopted. Under that of 1.0, one may, and must do no harm.
func TestRandomForgedLedgersKeepNobodyOutAndStopNobody(t *testing.T) {
	n, adoptions := *forgeries, 0
	if testing.Short() {
		n /= 10
	}
	for seed := range uint64(n) {
		r := rand.New(rand.NewPCG(seed, 1))
		f := newForger(seeded{t, seed})
		hasOldMAC := seed%4 > 0
		if hasOldMAC {
			f.useOldMAC()
		}
		forged, isOther := forgeLedger(r, f.ledger)
		if f.offerWithinBudget(forged, f.doc.Snapshot()) && isOther {
			adoptions++
			if !hasOldMAC {
				f.Fatal("a ledger that the service has not attested is adopted")
			}
		}
		if r.IntN(2) == 0 {
			f.checkBobIsAdopted()
		}
		f.checkAnnCanWork()
	}
	t.Logf("%d of %d were adopted", adoptions, n)
	if adoptions == 0 {
		t.Error("none was adopted")
	}
}

// forgeLedger returns garbled bytes, which mostly decode, and whether they are not the ledger's.
func forgeLedger(r *rand.Rand, l *manuscriptlog.Ledger) (forged []byte, isOther bool) {
	for range 20 {
		forged = changeBytes(r, l.Encode())
		if decoded, err := manuscriptlog.DecodeLedger(forged); err == nil {
			return forged, decoded.Hash() != l.Hash()
		}
	}
	return forged, true
}

func (f *forger) offerWithinBudget(ledger, doc []byte) (adopted bool) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	adopted = f.offerWith(ledger, doc)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 256<<20 {
		f.Fatalf("the offer took %d MiB", took>>20)
	}
	return adopted
}

// seeded has a failure name its seed.
type seeded struct {
	testing.TB
	seed uint64
}

func (s seeded) Fatal(args ...any)                 { s.TB.Fatal(append([]any{"seed", s.seed}, args...)...) }
func (s seeded) Fatalf(format string, args ...any) { s.Fatal(fmt.Sprintf(format, args...)) }
