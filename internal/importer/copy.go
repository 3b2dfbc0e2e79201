package importer

import (
	"context"
	"net/http"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

// An Original is what a copy takes from a manuscript and its comments.
type Original struct {
	Text       delta.Delta
	name       string
	isBackup   bool
	ledger     *manuscriptlog.Ledger
	highlights map[string][]text.Stretch
	notes      *threads.Notes
}

// ReadOriginal reads the request's manuscript, with every edit that has been saved.
func (im *Importer) ReadOriginal(ctx context.Context, r *Request) (*Original, error) {
	v, err := im.follow(ctx, r)
	if err != nil {
		return nil, err
	}
	o, err := originalOf(r.Name, v.Ledger(), v.Doc())
	if err == nil {
		o.notes, err = im.ReadNotes(ctx, r)
	}
	return o, err
}

// OriginalIn reads a manuscript out of a backup, with its comments or nil. The request only vouches for those.
func (im *Importer) OriginalIn(r *Request, book catalog.Copy, comments *catalog.Copy) (*Original, error) {
	state, err := book.StoredLog.At(book.Ledger.Index)
	notes := &threads.Notes{Name: (&Request{Name: book.Name}).threads(), Vouch: im.Host.Vouch(r)}
	if err == nil && comments != nil {
		notes, err = readNotes(notes, *comments)
	}
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "the backup's %q cannot be loaded: %v", book.Name, err)
	}
	o, err := originalOf(book.Name, state.Ledger, state.Doc)
	if err == nil {
		o.notes, o.isBackup = notes, true
	}
	return o, err
}

func originalOf(name string, l *manuscriptlog.Ledger, doc *text.Doc) (*Original, error) {
	reading, err := conversion.Read(doc, conversion.ToCompare)
	if err != nil {
		return nil, err
	}
	o := &Original{Text: reading.Text, name: name, ledger: l, highlights: doc.Stretches(threads.MarkType)}
	if len(reading.Long) > 0 {
		if o.Text, err = reading.Whole(conversion.ToRender.Affords); err != nil {
			return nil, problem.New(http.StatusConflict, "too many comments overlap for a server to copy %q: %v; remove some", name, err)
		}
	}
	return o, nil
}

// receiptFor returns the File of both receipts of the original's copy into a manuscript.
func (o *Original) receiptFor(book *manuscriptlog.Ledger) uint64 {
	return hashOf("copy", o.name, o.ledger.Book(), book.Incarnation(), len(o.Text) > 0) // an empty one does not take the name
}

func (o *Original) isCopiedTo(book, log *manuscriptlog.Ledger) bool {
	return slices.ContainsFunc(log.Receipts, func(r manuscriptlog.Receipt) bool { return r.File == o.receiptFor(book) })
}

// CheckCopy fails if the request's manuscript, which has the given ledger, has ever been edited. It makes an exception for the
// repeat of a call, and for a copy of the same original that has only one of its two commits. An archive may have either.
func (im *Importer) CheckCopy(ctx context.Context, r *Request, book *manuscriptlog.Ledger, o *Original) error {
	notes, err := im.ledger(ctx, r.threads())
	switch {
	case err != nil:
		return err
	case book.Edited == manuscriptlog.NoCut && (notes.Edited == manuscriptlog.NoCut || o.isCopiedTo(book, notes)):
		return nil
	case o.isCopiedTo(book, book) && !o.isCopiedTo(book, notes):
		return nil
	}
	if book, err = im.ledger(ctx, r.Name); err != nil || book.ReceiptOf(r.Key) != nil && o.isCopiedTo(book, book) {
		return err
	}
	return refuseTaken(r.Name)
}

func refuseTaken(name string) error {
	return problem.New(http.StatusConflict, "%q exists already; choose another name, or delete it", name)
}

// CopyThreads is a copy's last commit, to the comments of the request's manuscript. The text has taken the name by then, so these
// never land in another book.
func (im *Importer) CopyThreads(ctx context.Context, r *Request, book *manuscriptlog.Ledger, o *Original, countersign func(signature, message string) string) error {
	onThreads := *r
	onThreads.Name = r.threads()
	return im.Change(ctx, &onThreads, func(v *Laptop) error {
		l := v.Ledger()
		if now, err := im.ledger(ctx, r.Name); err != nil {
			return err
		} else if now.Incarnation() != book.Incarnation() {
			return catalog.ErrErased
		} else if o.isCopiedTo(book, l) {
			return nil
		}
		v.receipt.Stamp, v.receipt.File, v.logsAnyway = hashOf("copy"), o.receiptFor(book), true
		notes := (&threads.Notes{Name: r.threads(), ID: l.Book()}).Read(v.Doc().Text())
		lines, _ := o.notes.CopyTo(notes, o.ledger.Book(), book.Book(), o.highlights, countersign) // others may have commented since the text came
		return v.Apply(ctx, notes.Append(lines))
	})
}

// CopyText is a copy's first commit. It has the text, the title and the metadata.
func (im *Importer) CopyText(ctx context.Context, r *Request, book *manuscriptlog.Ledger, o *Original) error {
	if now, err := im.ledger(ctx, o.name); err != nil {
		return err
	} else if now.Incarnation() != o.ledger.Incarnation() && !o.isBackup { // so its images and comments may have gone before they were read
		return problem.New(http.StatusConflict, "%q was deleted, or its text discarded, while it was being copied", o.name)
	}
	return im.Change(ctx, r, func(v *Laptop) error {
		if v.Ledger().Incarnation() != book.Incarnation() {
			return catalog.ErrErased
		} else if o.isCopiedTo(book, book) || v.Once("") != nil {
			return nil
		} else if v.Ledger().Edited != manuscriptlog.NoCut {
			return refuseTaken(r.Name)
		}
		// Two copies must not both be kept, if a laptop brings back one that a restore has lost.
		v.receipt = manuscriptlog.Receipt{Stamp: r.Key, File: o.receiptFor(book)}
		v.Answer(manuscriptlog.Outcome{})
		_, err := v.Act(false, func(by text.Author) ([]text.Edit, error) { return v.Doc().SetDetails(by, o.ledger.Details.List()) })
		if err != nil {
			return err
		}
		return v.Apply(ctx, o.Text)
	})
}
