package importer

import (
	"context"
	"crypto/rand"
	"net/http"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// Discard puts a version in the place of the text that has the given ledger, which it never loads. An erased text is always the
// same, so the edits are written beforehand, and the owner logs them in the commit that erases.
func (im *Importer) Discard(ctx context.Context, r *Request, l *manuscriptlog.Ledger, version versions.Reading) (Restored, error) {
	if first := r.Effects.Earlier(l, r.Key); first != nil {
		return RestoredBefore(first.Outcome), nil
	}
	member := newMember()
	doc, by := text.New(), text.Author{Replica: protocol.ReplicaID(member, 0)}
	edits, err := doc.Edit(by, version.Text)
	if err == nil {
		var long []text.Edit
		long, err = doc.MarkUnseen(by, version.Long)
		edits = append(edits, long...)
	}
	if err != nil {
		return Restored{}, problem.New(http.StatusConflict, "the version cannot be restored: %v", err)
	}
	result := Restored{Length: doc.Len(), Inserted: doc.Len()}
	receipt := manuscriptlog.Receipt{Laptop: member, Stamp: r.Key, File: hashOf(version.Text.Digest()), Expires: im.receiptExpiry()}
	if r.Key != 0 {
		receipt.Call = manuscriptlog.Call{Key: r.Key, Topic: r.Key, Outcome: result.outcome()}
		receipt.Incarnation = manuscriptlog.NextIncarnation(l.Incarnation())
	}
	entry := manuscriptlog.Entry{Kind: manuscriptlog.Edits, Replica: by.Replica, Edits: edits, Receipts: []manuscriptlog.Receipt{receipt}}
	if len(edits) == 0 {
		entry.Kind = manuscriptlog.Confirm // which changes nothing
	}
	body := link.Opening{Member: manuscriptlog.MemberName(r.Claims.Subject, manuscriptlog.Importer), Entry: entry}.Encode()
	if len(edits) > manuscriptlog.MaxImportEdits || len(body) > protocol.MaxImport || uint64(text.Weight(edits)) >= manuscriptlog.MaxWeight {
		return Restored{}, problem.New(http.StatusRequestEntityTooLarge, "the version is too large to be restored at once, so nothing was discarded")
	}
	report, err := im.Server.CallWith(ctx, r.Name, link.Discard, l.Incarnation(), body)
	switch {
	case err != nil:
		return Restored{}, err
	case report.Ledger.HasReceipt(receipt.Laptop):
		limits.AccountOf(ctx).Store(len(body))
		return result, nil
	case r.Effects.Earlier(report.Ledger, r.Key) != nil:
		return RestoredBefore(report.Ledger.ReceiptOf(r.Key).Outcome), nil
	case !report.Ledger.Exists():
		return Restored{}, problem.NoManuscript(r.Name)
	}
	return Restored{}, catalog.ErrErased
}

func newMember() uint64 {
	var key protocol.Key
	rand.Read(key[:])
	return key.ID()
}
