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
	reading, err := conversion.Read(v.Doc(), conversion.ToCompare)
	if err != nil {
		return nil, err
	}
	o := &Original{Text: reading.Text, name: r.Name, ledger: v.Ledger(), highlights: v.Doc().Stretches(threads.MarkType)}
	if len(reading.Long) > 0 {
		if o.Text, err = reading.Whole(conversion.ToRender.Affords); err != nil {
			return nil, problem.New(http.StatusConflict, "too many comments overlap for a server to copy %q: %v; remove some", r.Name, err)
		}
	}
	o.notes, err = im.ReadNotes(ctx, r)
	return o, err
}

// CheckUnwritten fails if a manuscript has ever been edited. One that has not may be what a copy left when it was broken off.
func CheckUnwritten(name string, l *manuscriptlog.Ledger) error {
	if l.Edited != manuscriptlog.NoCut {
		return refuseTaken(name)
	}
	return nil
}

func refuseTaken(name string) error {
	return problem.New(http.StatusConflict, "%q exists already; choose another name, or delete it", name)
}

// CopyThreads is a copy's first commit, to the comments of the request's manuscript, which has the given ledger. Its receipt
// names the original. So a repeat goes on from here, and a copy of anything else is refused.
func (im *Importer) CopyThreads(ctx context.Context, r *Request, book *manuscriptlog.Ledger, o *Original, countersign func(signature, message string) string) error {
	if _, err := im.Host.Ensure(ctx, r.threads()); err != nil {
		return err
	}
	onThreads := *r
	onThreads.Name = r.threads()
	return im.Change(ctx, &onThreads, func(v *Laptop) error {
		if now, err := im.ledger(ctx, r.Name); err != nil {
			return err
		} else if now.Incarnation() != book.Incarnation() {
			return catalog.ErrErased
		}
		l := v.Ledger()
		v.receipt.Stamp, v.receipt.File = hashOf("copy", book.Incarnation(), l.Incarnation()), hashOf(o.name, o.ledger.Book())
		i := slices.IndexFunc(l.Receipts, func(earlier manuscriptlog.Receipt) bool { return earlier.Stamp == v.receipt.Stamp })
		if i < 0 && l.Edited != manuscriptlog.NoCut || i >= 0 && l.Receipts[i].File != v.receipt.File {
			return refuseTaken(r.Name)
		}
		v.logsAnyway = i < 0
		notes := (&threads.Notes{Name: r.threads(), ID: l.Book()}).Read(v.Doc().Text())
		lines, ok := o.notes.CopyTo(notes, o.ledger.Book(), book.Book(), o.highlights, countersign)
		isAnothers := func(m manuscriptlog.Member) bool {
			isOwn := func(made manuscriptlog.Receipt) bool { return made.Laptop == m.ID && made.Stamp == v.receipt.Stamp }
			return m.Last.Tick > 0 && !slices.ContainsFunc(l.Receipts, isOwn)
		}
		if !ok && l.HasAllRows() && !slices.ContainsFunc(l.Members, isAnothers) { // it has only what an earlier try left
			lines, _ = o.notes.CopyTo(&threads.Notes{Name: notes.Name, ID: notes.ID}, o.ledger.Book(), book.Book(), o.highlights, countersign)
			return v.Apply(ctx, new(delta.Builder).Insert(lines, nil).Delete(v.Doc().Len()).Delta())
		} else if !ok {
			return problem.New(http.StatusConflict, "%q is an unfinished copy, with remarks that %q does not have now; choose another name, or delete it", r.Name, o.name)
		}
		return v.Apply(ctx, notes.Append(lines))
	})
}

var aCopy = hashOf("copy") // the File of its text's receipt

// UncopyThreads takes back CopyThreads if another text has taken the name since.
func (im *Importer) UncopyThreads(ctx context.Context, r *Request, o *Original) error {
	l, err := im.ledger(ctx, r.Name)
	isCopy := func(made manuscriptlog.Receipt) bool {
		return made.File == aCopy && l.Member(made.Laptop).Last.Tick > 0
	}
	if err != nil || l.Edited == manuscriptlog.NoCut || slices.ContainsFunc(l.Receipts, isCopy) {
		return err
	}
	onThreads := *r
	onThreads.Name = r.threads()
	return im.Change(ctx, &onThreads, func(v *Laptop) error {
		return v.Apply(ctx, new(threads.Notes).Read(v.Doc().Text()).Without(o.notes))
	})
}

// CopyText is a copy's last commit. It has the text, the title and the metadata.
func (im *Importer) CopyText(ctx context.Context, r *Request, book *manuscriptlog.Ledger, o *Original) error {
	if now, err := im.ledger(ctx, o.name); err != nil {
		return err
	} else if now.Incarnation() != o.ledger.Incarnation() { // so its images and comments may have gone before they were read
		return problem.New(http.StatusConflict, "%q was deleted, or its text discarded, while it was being copied", o.name)
	}
	return im.Change(ctx, r, func(v *Laptop) error {
		if v.Ledger().Incarnation() != book.Incarnation() {
			return catalog.ErrErased
		} else if v.Once("") != nil {
			return nil
		} else if err := CheckUnwritten(r.Name, v.Ledger()); err != nil {
			return err
		}
		// Two copies must not both be kept, if a laptop brings back one that a restore has lost.
		v.receipt = manuscriptlog.Receipt{Stamp: r.Key, File: aCopy}
		v.Answer(manuscriptlog.Outcome{})
		_, err := v.Act(false, func(by text.Author) ([]text.Edit, error) { return v.Doc().SetDetails(by, o.ledger.Details.List()) })
		if err != nil {
			return err
		}
		return v.Apply(ctx, o.Text)
	})
}
