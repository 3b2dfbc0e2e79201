package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/threads"
)

func (l *novelLaptop) syncThreads() {
	l.sync()
	check(l.site.t, apitest.Must(l.laptop.Manuscript("novel/comments")).WaitSynced(l.site.Ctx))
}

// startThreads starts one on the laptop, and one over HTTP.
func (l *novelLaptop) startThreads(words, remark string) {
	s := l.site
	at, _ := l.find(words)
	all := apitest.Must(l.Threads(s.Ctx))
	apitest.Must(all.Start(at, words, remark))
	check(s.t, all.WaitSaved(s.Ctx))
	s.Do(201, s.Admin, "POST", "manuscripts/novel/threads", fmt.Sprintf(`{"at":%d,"quote":%q,"text":%q}`, at, words, remark))
	l.syncThreads()
}

func (s *novelSite) expectThreads(want ...string) {
	s.t.Helper()
	reader := s.join("reader")
	defer reader.goOffline()
	for through, list := range map[string][]threads.Thread{
		"HTTP":     apitest.JSON[api.Threads](s.Do(200, s.Admin, "GET", "manuscripts/novel/threads", "")).Threads,
		"a laptop": apitest.Must(reader.Threads(s.Ctx)).List(),
	} {
		if !slices.EqualFunc(list, want, func(t threads.Thread, remark string) bool { return t.Remarks[0].Text == remark }) {
			s.t.Errorf("%s lists %+v, and not %q", through, list, want)
		}
	}
}

// reimport deletes the novel, and makes some manuscripts again from their exports.
func (s *novelSite) reimport(format string, names ...string) {
	var files []string
	for _, name := range names {
		files = append(files, s.Do(200, s.Admin, "GET", "manuscripts/"+name+"/content?format="+format, ""))
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	for i, name := range names {
		s.Do(200, s.Admin, "PUT", "manuscripts/"+name+"/content?format="+format, files[i])
	}
}

// Ben never opens the comments of his book, so nothing displaces those of Ann's.
func TestARecoveredBookDoesNotShowTheThreadsOfTheOneBefore(t *testing.T) {
	for name, c := range map[string]struct{ inBackup, byWord bool }{
		"from a late laptop": {}, "from the backup": {inBackup: true}, "from a Word file": {inBackup: true, byWord: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			backup, restore := s.backUp(), s.restoreTooEarly
			s.importText(sevenParagraphs)
			ann := s.join("ann")
			ann.startThreads("pears", "On the first.")
			if ann.goOffline(); c.byWord {
				s.reimport("docx", "novel")
			}
			if s.expectThreads("On the first.", "On the first."); c.inBackup {
				backup, restore = s.backUp(), s.restore
			}
			s.replaceNovel("\nThe next book.")
			ben := s.join("ben")
			ben.goOffline()

			restore(backup)
			ben.sync()
			ann.syncThreads()
			s.expectThreads()
			ben.startThreads("next", "On the second.")
			ben.remove("next")
			ben.sync()
			s.expectThreads("On the second.", "On the second.")
			if stored := new(threads.Notes).Read(apitest.Must(ben.laptop.Manuscript("novel/comments")).Text()).Threads(nil); len(stored) != 4 {
				t.Errorf("the comments keep %+v", stored)
			}
		})
	}
}

func TestARecoveredBookDoesNotShowTheThreadsOfTheNext(t *testing.T) {
	t.Parallel()
	b := writeThreeBooks(startNovelSite(t))
	eve := b.laptops['e']
	eve.sync()
	eve.startThreads("third", "On the third.")
	eve.goOffline()
	b.restoreTooEarly(b.monday)
	b.comeBack("a")
	eve.syncThreads()
	b.expectThreads()
}

func TestABookKeepsItsThreadsWhoseWordsHaveGone(t *testing.T) {
	discard := func(s *novelSite, ann *novelLaptop, _ []byte) {
		v := apitest.JSON[api.Version](s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"draft"}`))
		s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/novel/versions/%d/restore", v.ID), `{"discard":true}`)
		ann.sync()
		ann.goOffline()
	}
	adopt := func(s *novelSite, ann *novelLaptop, backup []byte) { s.restore(backup); ann.syncThreads() }
	merge := func(s *novelSite, ann *novelLaptop, backup []byte) { s.restoreTooEarly(backup); ann.syncThreads() }
	for name, steps := range map[string][]func(*novelSite, *novelLaptop, []byte){
		"a discard": {discard}, "an adoption": {discard, adopt}, "a late merge": {discard, merge},
		"an export and import of both": {func(s *novelSite, _ *novelLaptop, _ []byte) { s.reimport("delta", "novel", "novel%2Fcomments") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			monday := s.backUp()
			s.importText("An earlier book.")
			s.replaceNovel(sevenParagraphs)
			ann := s.join("ann")
			ann.startThreads("pears", "Cut this.")
			ann.remove("pears")
			ann.syncThreads()
			ann.goOffline()
			for _, step := range steps {
				step(s, ann, monday)
			}
			s.expectThreads("Cut this.", "Cut this.")
		})
	}
}
