package importer

import (
	"fmt"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/suggest"
)

// mayWrite reports whether the token could make the import's changes outright, and under any name.
func (r *Request) mayWrite() bool { return r.Claims.Level(r.Name) >= auth.Write }

// suggestNothing is the plan for a file that has been suggested before. What has become of its suggestions is the writers' business.
func (a *attempt) suggestNothing() (plan, error) {
	again := a.from.afresh(a.digest, a.ledger)
	if a.from == "" || a.from == anyVersion {
		again = a.from.afresh(a.current.Digest(), a.ledger)
	}
	if len(a.bodies) == 0 || a.bodies[0].Import == nil || a.bodies[0].Import.Result != a.current.Digest() {
		a.file.Lost.Add(fmt.Sprintf("this file was suggested before, so nothing was added; to suggest it once more, use --base %s (If-Match)", again))
	}
	if len(a.bodies) > 0 {
		return plan{body: a.bodies[0].text}, nil
	}
	patch, err := a.patchTo(a.current)
	return plan{body: delta.Compose(a.current, patch)}, err
}

// track returns the patch that suggests another.
func (a *attempt) track(patch delta.Delta) (delta.Delta, error) {
	a.file.Moves = nil
	by := suggest.Author{Name: a.request.Claims.DisplayName(), Time: a.Now(), Trusted: a.request.mayWrite()}
	return a.Format.Track(a.current, patch, by, a.file)
}
