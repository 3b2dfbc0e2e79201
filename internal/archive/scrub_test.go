package archive

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestWhatRotsIsUploadedAgain(t *testing.T) {
	r := newRig(t)
	r.fill(1200)
	r.ok(r.tidy())
	s := r.shippers[0]
	m := s.mirror
	env := &skipping{Env: s.env}
	s.env = env
	for what, find := range map[string]func() (string, ref){
		"manifest": func() (string, ref) { return r.loseCopy(m), ref{} },
		"chapter":  func() (string, ref) { return m.packs() + m.chapters[0].String(), m.chapters[0] },
		"pack": func() (string, ref) {
			packs, _ := m.readChapter(t.Context(), r.objects, m.chapters[0], nil, m.contents)
			return m.packs() + packs[0].String(), packs[0].ref
		},
	} {
		name, object := find()
		data, _ := r.objects.Get(t.Context(), name)
		data[len(data)/2] ^= 1
		r.ok(r.objects.Put(t.Context(), name, data))
		if _, err := r.archived(); !errors.Is(err, ErrDamaged) {
			t.Fatalf("the %s was not needed", what)
		}
		before := s.Totals().Damaged
		for m.scrubbed = env.Wall(); !(stretch{m.scrubbed, env.Wall()}).has(object); {
			env.skipped.Add(int64(s.tidyEvery()))
		}
		r.ok(errors.Join(r.tidy(), r.tidy()))
		r.wantArchived(r.stored())
		if s.Totals().Damaged != before+1 || strings.Contains(strings.Join(r.objects.Names(), " "), name) {
			t.Errorf("the %s is still there, or was counted %d times", what, s.Totals().Damaged-before)
		}
	}
}

func TestEachObjectIsReadBackOnceAWeek(t *testing.T) {
	for range 100 {
		object, start, reads := refOf(1, noise(8)), time.Now(), 0
		for at := start; at.Sub(start) < scrubEvery; at = at.Add(time.Hour) {
			if (stretch{at, at.Add(time.Hour)}).has(object) {
				reads++
			}
		}
		if reads != 1 {
			t.Errorf("from %v on, %v is read %d times", start, object, reads)
		}
	}
}
