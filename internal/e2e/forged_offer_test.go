package e2e

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// snapshotWithManyPins returns a snapshot whose text is empty, and whose ledger is an honest one with very many pins.
func snapshotWithManyPins(honest []byte) []byte {
	const pins = 800_000
	ledger, _, err := manuscriptlog.SplitSnapshot(honest)
	must(0, err)
	ledger.Members, ledger.Pins = nil, nil
	for i := range pins {
		// The id takes one byte as long as the pin's Index is 0, and five once an adoption has changed that.
		pin := manuscriptlog.Pin{Cut: uint32(i + 1), ID: uint32(xxhash.Sum64([]byte{0, 0})), Era: math.MaxInt32, Time: uint64(i%2) << 63}
		ledger.Pins = append(ledger.Pins, pin)
	}

	// The text, as text/README.md has it: no pieces, marks or bytes; the pins; no replicas; a digest; the end.
	column := wire.Writer{0, 0, 0, 0}
	column.Int(pins)
	column.Raw(bytes.Repeat([]byte{1}, pins))
	column.Raw(make([]byte, 1+16))
	column.Byte(2)
	doc := wire.Writer{0xD2, 1}
	doc.Int(4 * len(column))
	doc.Raw(column)
	return joinSnapshot(ledger, doc)
}

// joinSnapshot joins a ledger and the container of a text, and adds the checksums.
func joinSnapshot(ledger *manuscriptlog.Ledger, doc wire.Writer) []byte {
	snapshot := append(wire.Writer("stet"), wire.Version)
	snapshot.Bytes(ledger.Encode())
	snapshot.Raw(doc.Sum())
	return snapshot.Sum()
}

// Whatever a writer offers for one manuscript, the others must still be there after a restart.
func TestAForgedOfferDoesNotTakeOtherManuscriptsAway(t *testing.T) {
	t.Parallel()
	s := &service{Rig: newRig(t), t: t}
	s.node = s.NewLone("serve", "")
	s.start()
	s.token = strings.TrimSpace(string(must(os.ReadFile(filepath.Join(s.node.Dir, "token")))))
	s.operate("create", "mine")
	s.operate("backup", "monday")
	address, held := holdOffers(t, s.node.HTTP)
	mallory := writerLaptop(s, "mine")
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{address}, Token: mallory}))
	defer laptop.Close()
	mine := must(laptop.Manuscript("mine"))
	check(t, mine.WaitSynced(patient(t)), mine.Insert(0, "Written after the backup."), mine.WaitSaved(patient(t)))
	s.restore("monday")
	eventually(t, "the laptop offers its state", func() bool { return len(held()) > 0 })
	laptop.SetOffline(true)

	var others []string
	for i := range 12 { // so that some share its partition
		others = append(others, fmt.Sprint("manuscripts/novel", i, "/content"))
		expectStatus(t, 200, s.node, s.token, "PUT", others[i], "Somebody else's book.")
	}

	offer := held()[0]
	offer.Data = snapshotWithManyPins(offer.Data)
	offer.Total = len(offer.Data)
	if len(offer.Encode()) > protocol.MaxMessage {
		t.Fatal("the offer should fit in one message")
	}
	t.Logf("the answer to an offer of %d bytes: %s", offer.Total, s.sendOffer(mallory, "mine", offer))

	if said, err := s.Run(20*time.Second, []string{"STET_SERVER=" + s.node.HTTP, "STET_TOKEN=" + s.token}, "backup", "tuesday"); err != nil {
		t.Errorf("no backup can be made: %v: %s", err, said)
	}
	rig.Kill(s.node)
	s.Start(s.node)
	err := rig.Eventually(t.Context(), 20*time.Second, func() error {
		for _, path := range others {
			if status, answer, err := callWithin(10*time.Second, s.node, s.token, "GET", path, nil); status != 200 {
				return fmt.Errorf("%s: %d %s %v", path, status, answer, err)
			}
		}
		return nil
	})
	if err != nil {
		t.Errorf("after a restart, somebody else's manuscript cannot be read: %v", err)
	}
}

// An offer must not take more memory than a manuscript can. This one has 12 MB, and unpacks to 12 GB.
func TestAnOfferDoesNotKillTheOwner(t *testing.T) {
	slow.Test(t)
	s := serveSmall(t)
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/mine/content", "A short book.")
	s.operate("backup", "monday")
	s.restore("monday")
	l := joinByHand(s, writerLaptop(s, "mine"), "mine") // it has read nothing that the service lacks

	const columns, frames, frame = 47, 16, 16 << 20
	zeros := bytes.Repeat(must(zstd.NewWriter(nil, zstd.WithWindowSize(1<<20))).EncodeAll(make([]byte, frame), nil), frames)
	doc := wire.Writer{0xD2, columns} // see text/README.md
	for range columns {
		doc.Int(4*len(zeros) + 1)
		doc.Int(frames * frame)
		doc.Raw(zeros)
	}
	doc.Raw(make([]byte, columns*frames*frame/1024)) // padding, which pays for the memory
	snapshot := joinSnapshot(l.ledger, doc)

	var err error
	for sent := 0; sent < len(snapshot) && err == nil; sent += 512 << 10 {
		part := protocol.Part{Ask: 2, Offset: sent, Total: len(snapshot), Data: snapshot[sent:min(sent+512<<10, len(snapshot))]}
		_, err = l.call(protocol.Offer{Attestation: protocol.Attestation{Position: l.ledger.Position(), MAC: l.mac}, Part: part}.Encode(), protocol.MsgMore)
	}
	t.Log("the offer has ended with:", err)
	stillRuns(t, s, fmt.Sprintf("an offer of %d bytes", len(snapshot)))
}
