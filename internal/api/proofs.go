package api

import (
	"net/http"
	"slices"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovery"
)

// Proofs are from a laptop that does not know which service its manuscripts belong to.
type Proofs struct {
	Proofs [][]byte `json:"proofs"`
}

// Proven has one answer for all of the proofs, so that a request is one guess at a MAC.
type Proven struct {
	Verified bool `json:"verified"`
}

func (a *API) verifyProofs(r *request) error {
	var body Proofs
	if err := r.decode(&body); err != nil {
		return err
	}
	if len(body.Proofs) == 0 {
		return fail(http.StatusBadRequest, "send at least one proof")
	}
	unproven := map[uint16][]protocol.Proof{}
	for _, encoded := range body.Proofs {
		p, err := protocol.DecodeProof(encoded)
		if err != nil {
			return fail(http.StatusBadRequest, "a proof cannot be read: %v", err)
		}
		unproven[p.Bucket] = append(unproven[p.Bucket], p)
	}
	setting, _, err := recovery.Read(r.ctx, a.store)
	if err != nil {
		return err
	}
	names, err := a.names.get(r.ctx, a.store)
	if err != nil {
		return err
	}
	for _, name := range names {
		bucket := protocol.BucketOf(name)
		left := slices.DeleteFunc(unproven[bucket], func(p protocol.Proof) bool { return p.IsFrom(setting.Key, name) })
		if len(left) > 0 {
			unproven[bucket] = left
		} else {
			delete(unproven, bucket)
		}
	}
	return r.reply(http.StatusOK, Proven{Verified: len(unproven) == 0})
}
