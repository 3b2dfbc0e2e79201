package text

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/compress"
)

// sample makes a document with a laptop away, and so with every kind of record and mark, and the edits that made it.
func sample(steps int) (*Doc, []Edit) { return sampleOfKinds(steps, 4) }

// movedSample is sample with moves, Hides and Keeps.
func movedSample(steps int) (*Doc, []Edit) { return sampleOfKinds(steps, 9) }

func sampleOfKinds(steps, kinds int) (d *Doc, log []Edit) {
	rnd, d := rand.New(rand.NewPCG(1, 2)), New()
	words := strings.Fields("the light of a prism is refracted and reflected in colours né 世界 🙂")
	types := []string{"bold", "italic", "underline", "strike", "code", "link", "comment"}
	for i := range steps {
		by, at := Author{Replica: uint64(1 + i%11)}, rnd.IntN(d.Len()+1)
		n := min(1+rnd.IntN(6), d.Len()-at)
		var edits []Edit
		switch rnd.IntN(kinds) {
		case 4:
			edits, _ = d.Move(by, at, n, rnd.IntN(d.Len()+1))
		case 5:
			edits, _ = d.Hide(by, at, n, Claim{Verdict: i%2 == 0})
		case 6: // from the laptop that is away
			late := Edit{Kind: Keep, Stamp: Stamp{1, 1, 99, uint32(i + 1)}, Spans: []Span{{Name{Number: uint32(at/5 + 1)}, 2}}, Text: "ok"}
			late.Claim = Claim{Size: 2, Verdict: true}
			edits = []Edit{late}
		case 0:
			edits, _ = d.Delete(by, at, n)
		case 1:
			a := delta.Attribute{Type: types[rnd.IntN(len(types))], Value: []string{"", "true", `"x"`}[rnd.IntN(3)]}
			if a.Type == "comment" {
				a.Name = fmt.Sprint("c", rnd.IntN(9))
			}
			edits, _ = d.Mark(by, at, n, a)
		default:
			edits, _ = d.Insert(by, at, words[rnd.IntN(len(words))]+" ")
		}
		for _, e := range edits {
			d.Apply(e)
		}
		if log = append(log, edits...); i%(steps/(kinds+1)+1) == steps/(kinds+1) {
			cutOfSample(d)
		}
	}
	return d, log
}

func cutOfSample(d *Doc) { d.Compact(Pinned.Pins(d.Pins(), []uint32{1, d.Cut()})) }

// replayed applies a stored batch, and takes a cut wherever its stamps show that there was one.
func replayed(d *Doc, version string, cut func(*Doc)) *Doc {
	for _, e := range sure(DecodeBatch(sure(os.ReadFile("testdata/" + version + ".batch")))) {
		due := e.Stamp.Cut
		if e.Stamp.Replica == 99 { // the laptop that is away: its tick is the step, and there was a cut every 301
			due = (e.Stamp.Tick - 1) / 301
		}
		if due > d.Cut() {
			cut(d)
		}
		d.Apply(e)
	}
	return d
}

// Stored bytes must stay readable, and digests the same, whatever becomes of the code and of the compressors.
// Stored edits must merge to the stored state, whichever edits an author would write today.
func TestStoredSamplesStayReadable(t *testing.T) {
	for _, version := range []string{"v2", "v3"} {
		d, sizes := replayed(New(), version, cutOfSample), map[string]int{}
		for _, name := range []string{"snapshot", "small"} {
			b := sure(os.ReadFile("testdata/" + version + "." + name))
			loaded, err := Load(b)
			if sizes[name] = len(b); err != nil || loaded.Digest() != d.Digest() || !bytes.Equal(loaded.Snapshot(), d.Snapshot()) {
				t.Errorf("%s.%s holds another state: %v", version, name, err)
			}
		}
		if sizes["small"] >= sizes["snapshot"] {
			t.Error("nothing was block-sorted")
		}
	}
}

// A state need not show every field of its edits. These hashes are of the edits that release 1.2 gave the encoder.
func TestStoredBatchesHoldTheSameEdits(t *testing.T) {
	for version, want := range map[string]uint32{"v2": 0x0f3a4405, "v3": 0x9dabb6e9} {
		sum := crc32.NewIEEE()
		for _, e := range sure(DecodeBatch(sure(os.ReadFile("testdata/" + version + ".batch")))) {
			fmt.Fprintln(sum, e.Stamp, e.Kind, e.Through, e.At, e.End, e.Text, e.Spans, e.Key, e.Value, e.Claim, e.Ranges, e.Generation, e.Undoes, e.Seen)
		}
		if sum.Sum32() != want {
			t.Errorf("%s.batch holds other edits", version)
		}
	}
}

func TestSmallThingsStaySmall(t *testing.T) {
	d := New()
	edits, _ := d.Insert(Author{Replica: math.MaxUint64}, 0, "x")
	if empty, keystroke := len(d.Snapshot()), len(EncodeBatch(edits)); empty > 16 || keystroke > 29 {
		t.Errorf("an empty document takes %d bytes, and a keystroke %d", empty, keystroke)
	}
	if n := allocated(func() { d = New() }); n > 2000 {
		t.Errorf("an empty document takes %d bytes of memory", n)
	}
}

func allocated(f func()) uint64 {
	least := uint64(math.MaxUint64)
	for range 3 { // something else may allocate too
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	return least
}

func TestInspectAccountsForEveryByte(t *testing.T) {
	for _, steps := range []int{0, 20, 3000} {
		d, _ := movedSample(steps)
		r, err := Inspect(d.SnapshotSmall())
		sum := r.Framing
		for _, c := range r.Columns {
			sum += c.Stored
		}
		if err != nil || sum != r.Bytes || r.Framing > 6+snapshotColumns || r.Live != d.Len() {
			t.Errorf("%+v: %v", r, err)
		}
	}
}

func checksummed(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(b), crc32.Checksum(b, castagnoli))
}

func TestDamageIsNoticed(t *testing.T) {
	d, log := sample(60)
	for _, b := range [][]byte{d.Snapshot(), EncodeBatch(log)} {
		for i := range b {
			flipped := slices.Clone(b)
			flipped[i] ^= 1 << (i % 8)
			for _, bad := range [][]byte{flipped, b[:i], checksummed(b[:min(i, len(b)-5)])} {
				_, err1 := Load(bad)
				if _, err2 := DecodeBatch(bad); !errors.Is(err1, ErrCorrupt) || !errors.Is(err2, ErrCorrupt) {
					t.Fatalf("%x: %v, %v", bad, err1, err2)
				}
			}
		}
	}
}

func TestDecodersAllocateInProportion(t *testing.T) {
	// Something this repetitive is padded, and so it loads.
	d := New()
	edits, _ := d.Insert(Author{}, 0, strings.Repeat("a", 8<<20))
	for _, e := range edits {
		d.Apply(e)
	}
	snapshot, batch := d.Snapshot(), EncodeBatch(edits)
	_, err1 := Load(snapshot)
	if _, err2 := DecodeBatch(batch); err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}

	unpadded := func(b []byte) []byte { return checksummed(b[:len(bytes.TrimRight(b[:len(b)-4], "\x00"))+100]) }
	bomb, _ := compress.Quickly(nil, make([]byte, 8<<20))
	lying := column{batchV2, 1}
	lying.uint(uint64(len(bomb))*compress.Codecs + compress.Zstandard)
	lying.uint(100)
	counting := table{columns: make([]column, 1)}
	counting.at(0).uint(math.MaxInt32)
	for i, b := range [][]byte{unpadded(snapshot), unpadded(batch), checksummed(append(lying, bomb...)),
		counting.seal(batchV2, compress.Quickly), counting.seal(snapshotV2, compress.Quickly)} {
		n := allocated(func() {
			_, err1 = Load(b)
			_, err2 := DecodeBatch(b)
			if err1 == nil || err2 == nil {
				t.Errorf("case %d was accepted", i)
			}
		})
		if n > freeMemory+2*memoryPerByte*uint64(len(b)) {
			t.Errorf("case %d: %d bytes made it allocate %d", i, len(b), n)
		}
	}
}

// addSeeds adds what is encoded for some samples, less the checksum, which the fuzz targets make good. It is added
// uncompressed too, so that the fuzzer can change single values.
func addSeeds(f *testing.F, encode func(*Doc, []Edit) []byte) {
	var all [][]byte
	for _, steps := range []int{0, 6, 25, 60, 200} {
		all = append(all, encode(sample(steps)), encode(movedSample(steps)))
	}
	for _, b := range all {
		kind := b[0]
		r, _ := unseal(b, kind, int(b[1]))
		var t table
		for _, c := range r.columns {
			t.columns = append(t.columns, c.rest)
		}
		raw := t.seal(kind, func(_, _ []byte) ([]byte, int) { return nil, compress.Stored })
		f.Add(b[:len(b)-4])
		f.Add(raw[:len(raw)-4])
	}
}

// exercise does everything to a document, and checks that what it then saves reads the same.
func exercise(t *testing.T, d *Doc) {
	seen, me := d.Delta(), Author{Replica: 1}
	d.Watch(func(patch delta.Delta) { seen = delta.Compose(seen, patch) })
	c := d.Cursor(d.Len()/2, Left)
	d.Locate(d.Anchor(d.FromUTF16(d.UTF16(c.Pos()))))
	edits, _ := d.Edit(me, delta.Delta{{Retain: d.Len() / 3, Attributes: delta.Attributes{{Type: "comment", Name: "c1", Value: "1"}}},
		{Insert: "x"}, {Delete: d.Len() / 3}})
	passage := d.Passage(0, d.Len()/2)
	hid, _ := d.Hide(me, 0, d.Len()/2, Claim{})
	pasted, _ := d.Paste(me, passage, me.Replica, d.Len()/2)
	edits = slices.Concat(edits, hid, pasted)
	d.Compact(d.Pins())
	for _, e := range edits {
		d.Apply(e)
	}
	for _, pin := range d.Pins() {
		d.Apply(Edit{Stamp: Stamp{pin, 3, 77, 1}, At: Name{Number: 1}, Text: "late"})
	}
	for range 2 {
		loaded, err := Load(d.Snapshot())
		if err != nil || !loaded.Delta().Equal(d.Logged().Delta()) {
			t.Fatalf("it does not load as it was: %v", err)
		}
		d.Replace(loaded)
		d.Compact(nil)
	}
	if !seen.Equal(d.Delta()) {
		t.Fatalf("the patches add up to %v, not %v", seen, d.Delta())
	}
}

func FuzzLoad(f *testing.F) {
	addSeeds(f, func(d *Doc, _ []Edit) []byte { return d.Snapshot() })
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := Inspect(checksummed(b)); err == nil {
			d, _ := Load(checksummed(b))
			exercise(t, d)
		}
	})
}

// FuzzDecodeBatch also applies whatever decodes, as logged or as unsent, with cuts between.
func FuzzDecodeBatch(f *testing.F) {
	addSeeds(f, func(_ *Doc, log []Edit) []byte { return EncodeBatch(log) })
	f.Fuzz(func(t *testing.T, b []byte) {
		edits, err := DecodeBatch(checksummed(b))
		if err != nil {
			return
		}
		if again, err := DecodeBatch(EncodeBatch(edits)); err != nil || !reflect.DeepEqual(again, edits) {
			t.Fatalf("the edits changed: %v", err)
		}
		service, laptop := New(), New()
		for i, e := range edits[:min(len(edits), 300)] {
			if e.Stamp.Cut > service.Cut() {
				a, _ := service.Compact(service.Pins())
				if b, _ := laptop.Compact(laptop.Pins()); a != b {
					t.Fatal("unsent edits changed a digest")
				}
			}
			laptop.Overlay(edits[min(i+i%3, len(edits)-1)])
			if a, b := service.Apply(e), laptop.Apply(e); (a == nil) != (b == nil) {
				t.Fatalf("unsent edits changed what is valid: %v, %v", a, b)
			}
		}
		if err := errors.Join(service.Verify(), laptop.Verify()); err != nil || !bytes.Equal(service.Snapshot(), laptop.Snapshot()) {
			t.Fatalf("the logged states differ, or: %v", err)
		}
		exercise(t, service)
	})
}

func FuzzPlainString(f *testing.F) {
	f.Add(`"https://example.org"`)
	f.Fuzz(func(t *testing.T, v string) {
		if plainString(v) && !json.Valid([]byte(v)) {
			t.Errorf("%q is not JSON", v)
		}
	})
}
