package server

import (
	"context"

	"github.com/stetsync/stet/internal/catalog"
)

// Peek reads only the head of a manuscript's file, which may lag its log by some seconds.
func (s *Server) Peek(ctx context.Context, name string) (exists bool, stored int, err error) {
	h, err := catalog.FileOf(s.Store, name).Head(ctx)
	if err != nil {
		return false, 0, err
	}
	return h.Ledger.Index > 0 && !h.Ledger.Erased, h.Stored, nil
}
