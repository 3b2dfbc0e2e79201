package catalog

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
)

func TestFormatOfAPartition(t *testing.T) {
	var sections wire.Writer
	Section{Name: "a", Entries: manuscriptlog.Segment{After: 1, Last: 4, Data: []byte("rows")}, Ledger: []byte("ledger"), Erase: Deadline{In: 5}}.Write(&sections)
	Section{Name: "b", Entries: manuscriptlog.Segment{After: 6, Last: 6}}.Write(&sections)
	golden.Same(t, "record", Record{Addr: "host:1", Epoch: 7, Nonce: 8, Time: 9, more: true, data: sections}.Encode())

	var names []string
	for _, name := range []string{"", "a", "book/1", "é😀"} { // where a manuscript is kept is part of the format too
		names = append(names, fmt.Sprint(name, " is in ", PartitionLog(PartitionOf(name, 48)).Name, "\n"))
	}
	golden.Same(t, "layout", []byte(layout(48)+"\n"+strings.Join(names, "")))
}

func TestFormatOfAFile(t *testing.T) {
	f := FileOf(new(store.Memory), "a")
	h, err := f.Write(t.Context(), Head{}, manuscriptlog.StoredLog{Base: 3, Snapshot: make([]byte, inlineBytes)}, manuscriptlog.NewLedger())
	h.AddDates(manuscriptlog.Dates{{Index: 4, Time: 6, IsLate: true}, {Index: 5, Time: 7}})
	_, err2 := f.Write(t.Context(), h, manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{{After: 3, Last: 5, Data: []byte("rows")}}}, h.Ledger)
	records, err3 := f.store.Read(t.Context(), f.log, 0)
	if err := errors.Join(err, err2, err3); err != nil {
		t.Fatal(err)
	}
	var starts wire.Writer
	for _, r := range records {
		starts.Int(len(r.Data))
		starts.Bytes(r.Data[:min(len(r.Data), 64)])
	}
	golden.Same(t, "file", starts)
}

func TestAnotherVersionIsRefused(t *testing.T) {
	ctx, s := t.Context(), new(store.Memory)
	f, newer := FileOf(s, "a"), []byte{wire.Version + 1}
	for _, log := range []store.Log{f.log, PartitionLog(0)} {
		if _, err := s.Append(ctx, log, store.Pos{}, newer); err != nil {
			t.Fatal(err)
		}
	}
	_, errHead := f.Head(ctx)
	_, _, errFile := f.Read(ctx)
	_, errLog := FoldLog([]store.Record{{Data: newer}})
	for what, err := range map[string]error{"a head": errHead, "a file": errFile, "a log": errLog, "a store": CheckLayout(ctx, s, 1)} {
		if !errors.Is(err, wire.ErrVersion) {
			t.Errorf("%s: %v", what, err)
		}
	}
}
