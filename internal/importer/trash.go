package importer

import (
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// Trashing returns the body of a link.Trash. The time is 0 to take a manuscript out, and the key may be 0.
func (im *Importer) Trashing(until, key uint64) []byte {
	receipt := manuscriptlog.Receipt{Expires: im.receiptExpiry(), Call: manuscriptlog.Call{Key: key, Minor: true}}
	return link.Opening{Entry: manuscriptlog.Entry{Kind: manuscriptlog.Trash, Number: until, Receipts: []manuscriptlog.Receipt{receipt}}}.Encode()
}
