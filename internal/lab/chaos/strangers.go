//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/replica"
)

// Strangers are laptops that type in one manuscript before they have ever synced it. Such text may be given new stamps,
// which the record cannot follow, so it has a manuscript of its own and is judged by its words.
//
// Two connect at once, and race to make the manuscript. The third stays offline through all the faults, and some cuts.
type strangers struct {
	laptops []*client.Laptop
	copies  []*client.Manuscript
}

var strangersWords = []string{"first", "second", "third"}

func (s *strangers) start(c *cluster, f *fleet) error {
	token, err := f.token()
	if err != nil {
		return err
	}
	for _, word := range strangersWords {
		l, err := client.Open(c.Path("stranger-"+word), client.Options{Servers: f.servers, Token: token, Offline: true})
		if err != nil {
			return err
		}
		s.laptops = append(s.laptops, l)
		m, err := l.Manuscript(f.prefix + "/strangers")
		if err != nil {
			return err
		}
		s.copies = append(s.copies, m)
		if err := errors.Join(m.Insert(0, word+" "), m.WaitAcknowledged(c.ctx)); err != nil {
			return err
		}
	}
	s.laptops[0].SetOffline(false)
	s.laptops[1].SetOffline(false)
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	m := s.copies[0]
	return errors.Join(m.WaitSynced(ctx), m.Insert(0, "draft "), m.Delete(0, len("draft "))) // a deletion brings a cut
}

// check brings the third back once it has missed a cut. All must then show each word once, in one order.
func (s *strangers) check(ctx context.Context) error {
	return eventually(ctx, func() error {
		if cutOf(s.copies[0]) == 0 {
			return errors.New("the strangers' manuscript has had no cut")
		}
		s.laptops[2].SetOffline(false)
		want := s.copies[0].Text()
		for _, m := range s.copies {
			text := m.Text()
			if !m.Status().Settled || text != want || !slices.Equal(slices.Sorted(strings.FieldsSeq(text)), strangersWords) {
				return fmt.Errorf("of the laptops that typed %q before their first sync, one shows %q", strangersWords, text)
			}
		}
		return nil
	})
}

func cutOf(m *client.Manuscript) (cut uint32) {
	inside.Do(m, func(l *replica.Manuscript) error {
		cut = l.Doc().Cut()
		return nil
	})
	return cut
}

func (s *strangers) close() {
	for _, l := range s.laptops {
		l.Close()
	}
}
