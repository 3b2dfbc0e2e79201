package client_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// Ann has set some details before the backup, some after it, and one offline. Cy sets another before she returns.
func TestTitlesAndMetadataOutlastDisasters(t *testing.T) {
	t.Parallel()
	const exact = "Second map[cy:1 saved:1 unsent:1]"
	for name, c := range map[string]struct {
		strike func(s *novelSite, ann *novelLaptop, monday []byte) error
		want   string
	}{
		"a fallback": {func(s *novelSite, ann *novelLaptop, _ []byte) error { s.retire(ann); return nil }, exact},
		"a late merge": {func(s *novelSite, _ *novelLaptop, monday []byte) error {
			s.restore(monday)
			s.Stop()
			s.Start(server.Config{Store: s.store, Partitions: 1, KeepVersions: time.Hour}) // or the base would not outlast a cut
			s.endRecovery()
			return nil
		}, exact},
		"an adoption": {func(s *novelSite, ann *novelLaptop, monday []byte) error {
			s.restore(monday)
			ann.sync()
			s.endRecovery()
			return nil
		}, exact},
		"a restore that keeps no base": {func(s *novelSite, _ *novelLaptop, monday []byte) error {
			s.Stop()
			restored := new(store.Memory)
			_, err := backup.Restore(s.Ctx, bytes.NewReader(monday), backup.Target{Store: restored, Partitions: 1}, func(int, int) {})
			s.Start(server.Config{Store: restored, Partitions: 1})
			return err
		}, "First map[cy:1 old:1 saved:1 unsent:1]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann := writtenNovel(t)
			check(t, ann.SetTitle("First"), ann.SetMetadata(map[string]string{"old": "1"}))
			ann.sync()
			monday := s.backUp()
			check(t, ann.SetTitle("Second"), ann.SetMetadata(map[string]string{"old": "", "saved": "1"}))
			ann.sync()
			ann.goOffline()
			check(t, ann.SetMetadata(map[string]string{"unsent": "1"}), c.strike(s, ann, monday))
			cy := s.join("cy")
			check(t, cy.SetMetadata(map[string]string{"cy": "1"}))
			cy.sync()
			s.cut(cy)
			for _, l := range []*novelLaptop{ann, cy} {
				if l.sync(); fmt.Sprint(l.Title(), " ", l.Metadata()) != c.want {
					t.Error(l.Title(), l.Metadata())
				}
			}
		})
	}
}
