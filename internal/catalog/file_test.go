package catalog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

func hugeLedger() *manuscriptlog.Ledger {
	ledger := manuscriptlog.NewLedger()
	random := rand.NewChaCha8([32]byte{})
	for range 2 * store.MaxRecord / manuscriptlog.MaxName {
		name := make([]byte, manuscriptlog.MaxName)
		random.Read(name)
		ledger.Members = append(ledger.Members, manuscriptlog.Member{ID: random.Uint64(), Name: string(name)})
	}
	return ledger
}

// Ten thousand laptops that choose their names and numbers at random can make a ledger larger than a record.
// Until the file is written, its partition's log cannot be trimmed.
func TestAFileTakesALedgerThatIsLargerThanARecord(t *testing.T) {
	ctx, f, ledger := t.Context(), FileOf(new(store.Memory), "a"), hugeLedger()
	want := manuscriptlog.StoredLog{Base: 3, Snapshot: []byte("a snapshot")}
	h, err := f.Replace(ctx, Head{}, want, ledger)
	if err != nil {
		t.Fatal(err)
	}
	want.Segments = []manuscriptlog.Segment{{After: 3, Last: 5, Data: []byte("rows")}}
	if _, err := f.Write(ctx, h, manuscriptlog.StoredLog{Segments: want.Segments}, ledger); err != nil {
		t.Fatal(err)
	}
	if h, err := f.Head(ctx); err != nil || !bytes.Equal(h.Ledger.Encode(), ledger.Encode()) {
		t.Errorf("the ledger reads back changed (%v)", err)
	}
	if _, got, err := f.Read(ctx); err != nil || !bytes.Equal(got.Encode(), want.Encode()) {
		t.Errorf("the archive reads back changed (%v)", err)
	}
}

// One such manuscript must not keep a whole cluster from being restored.
func TestARestoreTakesALedgerThatIsLargerThanARecord(t *testing.T) {
	ctx, st, ledger := t.Context(), new(store.Memory), hugeLedger()
	ledger.Index, ledger.Checkpoint = 3, 3 // so that it is in the middle of a cut
	r, err := BeginRestore(ctx, st, 1, "monday")
	if err == nil {
		err = r.Put(ctx, Copy{Name: "a", Ledger: ledger, StoredLog: manuscriptlog.StoredLog{Base: 3, Snapshot: []byte("a snapshot")}})
	}
	if err == nil {
		err = r.Finish(ctx)
	}
	if err != nil {
		t.Fatal(err)
	}
	c, err := Open(ctx, st)
	if err != nil || c.recent["a"] == nil || !bytes.Equal(c.recent["a"].Ledger.Encode(), ledger.Encode()) {
		t.Errorf("the partition's log does not have the ledger (%v)", err)
	}
}
