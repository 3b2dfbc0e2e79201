package server

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// Ten thousand laptops that choose their names and numbers at random can make a ledger larger than a record.
// Until the file is written, its partition's log cannot be trimmed.
func TestAFileTakesALedgerThatIsLargerThanARecord(t *testing.T) {
	ctx, f, ledger := t.Context(), fileOf(new(store.Memory), "a"), manuscriptlog.NewLedger()
	random := rand.NewChaCha8([32]byte{})
	for range 2 * store.MaxRecord / manuscriptlog.MaxName {
		name := make([]byte, manuscriptlog.MaxName)
		random.Read(name)
		ledger.Members = append(ledger.Members, manuscriptlog.Member{ID: random.Uint64(), Name: string(name)})
	}
	want := manuscriptlog.Archive{Base: 3, Snapshot: []byte("a snapshot")}
	h, err := f.replace(ctx, head{}, want, ledger)
	if err != nil {
		t.Fatal(err)
	}
	want.Segments = []manuscriptlog.Segment{{After: 3, Last: 5, Data: []byte("rows")}}
	if _, err := f.write(ctx, h, manuscriptlog.Archive{Segments: want.Segments}, ledger); err != nil {
		t.Fatal(err)
	}
	if h, err := f.head(ctx); err != nil || !bytes.Equal(h.ledger.Encode(), ledger.Encode()) {
		t.Errorf("the ledger reads back changed (%v)", err)
	}
	if _, got, err := f.read(ctx); err != nil || !bytes.Equal(got.Encode(), want.Encode()) {
		t.Errorf("the archive reads back changed (%v)", err)
	}
}
