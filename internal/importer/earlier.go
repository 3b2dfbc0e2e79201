package importer

import (
	"context"
	"net/http"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/versions"
)

// The texts alone cannot make an import once: a word that it added and a co-editor then deleted looks just like one that is still
// to be added. So a file is compared with those that were imported under the same stamp, which the ledger's receipts name.

// earlier is what is known of those.
type earlier struct {
	origin  versions.File          // that the stamp names, if it is kept
	digest  string                 // of the text that the stamp names
	repeats *manuscriptlog.Receipt // of this very file, or nil
	bodies  []body                 // of the others, oldest first, or of just that one
	doubt   string                 // why those may not be all, or ""

	bodyChars int
}

// A body is what an imported file stood for.
type body struct {
	versions.File
	text delta.Delta
}

// What one merge can compare a file with. If more were imported under its stamp, it is doubted.
const (
	maxBodies    = 64
	maxBodyChars = 16 << 20 // of all but the last
)

// maxOffered is how many earlier imports a sender is asked about.
const maxOffered = 8

func (a *attempt) findEarlier(ctx context.Context) error {
	a.origin, _ = a.set.File(a.from.file())
	a.digest, a.file.StoredLabels = a.from.digest(), a.origin.Labels
	if id, is := a.from.version(); is {
		v, kept := a.set.Get(id)
		if !kept || v.Reason == versions.Hour { // which not every importer may know of
			return problem.New(http.StatusPreconditionFailed, "there is no version %d; it may have expired, and `stet versions list` shows those there are", id)
		}
		a.digest = v.Digest
	}
	if !a.isOnce() {
		a.repeats = a.ledger.ReceiptOf(a.request.Key)
		return nil
	}
	receipts := a.from.receipts(a.ledger)
	if i := slices.IndexFunc(receipts, func(r manuscriptlog.Receipt) bool { return r.File == a.hash }); i >= 0 {
		a.repeats, receipts = &receipts[i], receipts[i:i+1]
	} else if a.from == "" || a.from == anyVersion {
		receipts = nil // files without a stamp have nothing in common
	}
	for _, r := range receipts {
		file, _ := a.set.File(r.Laptop)
		if err := a.addBody(ctx, file); err != nil {
			return err
		}
	}
	if a.replacesAnything() {
		return nil
	}
	n, counted := a.from.imports()
	if _, chosen := a.from.version(); !counted && !chosen {
		if len(receipts) == 0 && a.ledger.Forgotten() > 0 && a.set.Noted(factBare, a.from) {
			a.doubt = "a file with this ETag was imported long ago"
		}
		return a.findOldImports(ctx)
	} else if counted && n < a.ledger.Forgotten() {
		a.doubt = "this file is so old that it may have been imported before"
	}
	return nil
}

// factBare is noted with each stamp that has no count, once a file has been imported under it. It outlasts the receipt.
const factBare = "bare"

func (a *attempt) noteBareStamp(ctx context.Context, p plan) error {
	_, counted := a.from.imports()
	if _, chosen := a.from.version(); counted || chosen || a.from == "" || a.from == anyVersion || len(p.patch) == 0 && a.repeats == nil || a.set.Noted(factBare, a.from) {
		return nil
	}
	return a.Server.Versions(a.request.Name).Update(ctx, func(s *versions.Set) error {
		s.Note(factBare, a.from)
		return nil
	})
}

// othersMade returns the texts of the other files, but for those that were only suggested if this one is not.
func (a *attempt) othersMade() (texts []delta.Delta) {
	suggested := a.from.keyFor(a.ledger, true)
	for _, b := range a.bodies {
		wasSuggested := slices.ContainsFunc(a.ledger.Receipts, func(r manuscriptlog.Receipt) bool { return r.Laptop == b.ID && r.Stamp == suggested })
		if a.repeats == nil && (a.Suggest || !wasSuggested) {
			texts = append(texts, b.text)
		}
	}
	return texts
}

func (a *attempt) addBody(ctx context.Context, file versions.File) error {
	if len(a.bodies) == maxBodies || a.bodyChars > maxBodyChars {
		a.doubt = "too many files of the same export have been imported to compare this one with"
		return nil
	}
	text, found, err := a.findVersion(ctx, a.request.Name, a.ledger, a.set, file.Digest)
	if found {
		a.bodies, a.bodyChars = append(a.bodies, body{file, text}), a.bodyChars+text.Len()
	} else {
		a.doubt = "a file of the same export was imported before, and what that changed is no longer known"
	}
	return err
}

// findOldImports is for a stamp that release 1.0 or 1.1 may have given. Those logged no receipts.
func (a *attempt) findOldImports(ctx context.Context) error {
	bodies, sure := a.set.OldImports(string(a.from))
	for _, old := range bodies {
		made, err := a.hasEffectOf(ctx, a.request.Name, a.ledger, old.Since)
		if made {
			err = a.addBody(ctx, versions.File{Digest: old.Digest})
		}
		if err != nil {
			return err
		}
	}
	_, dated := a.set.Find(a.digest) // or else nothing says whether the file is older than an import of 1.0
	sure = sure && !a.ledger.HasUnknownImport() && (dated || !a.ledger.HasImportOfRelease1())
	if !sure && a.ledger.Edited != manuscriptlog.NoCut {
		a.doubt = "an earlier release of Stet may have imported this file before"
	}
	return nil
}

// askWhichFile is for a sender that cannot write a new stamp into a file, as a browser cannot. Its file may be one that it has
// imported before, or another copy of the same export. A sentence that only the earlier one had is deleted in the first case, and
// stays in the second. Only the sender knows which it is.
func (a *attempt) askWhichFile(context.Context) error {
	if !a.Ask || a.IfMatch != "" || a.Force {
		return nil
	}
	var candidates []problem.Earlier
	continued := map[string]bool{}
	for _, f := range slices.Backward(a.set.Files()) {
		i := slices.IndexFunc(a.ledger.Receipts, func(r manuscriptlog.Receipt) bool { return r.Laptop == f.ID })
		if f.Import == nil || i < 0 {
			continue
		}
		continued[f.Import.From] = true
		isLike := f.Import.Named == a.file.Version && (a.file.Version != "" || f.Import.Name == a.FileName)
		switch now := stampOf(f); {
		case !isLike || f.Import.Author != a.request.Claims.Subject || continued[string(now)]:
		case a.ledger.Receipts[i].File == a.hash: // it has not changed since, so this is a repeat
			if a.from = stamp(f.Import.From); !slices.Contains(a.from.receipts(a.ledger), a.ledger.Receipts[i]) { // it replaced the text
				a.from = now
			}
			return nil
		case len(candidates) < maxOffered:
			candidates = append(candidates, problem.Earlier{Base: string(now), Name: f.Import.Name, Time: f.Import.Time})
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	refusal := refuse(http.StatusConflict, problem.WhichFile, "", "if so repeat this with that import's If-Match, and otherwise without ask",
		"this may be a file that was imported before, edited further")
	refusal.Earlier = candidates
	return refusal
}
