package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

func TestAnErasureHoldsThoughTheDisksWereOld(t *testing.T) {
	p, _ := startNovel(t)
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	p.add(ann, " A libel.")
	ann.SetOffline(true)
	putBack := p.copyDisks()
	p.Eventually("Ben has it", func() bool { return strings.Contains(ben.novel.Text(), "libel") })
	p.add(ben, " Ben.")
	ben.SetOffline(true)
	putBack()
	p.comeBackAlone(ann)
	p.replace(ann, " A libel.", "")
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
	p.comeBackAlone(ben)
	p.expectNovel("One is here. Two is here. Three is here. Ben.")

	p.expectNoVersionWith("libel")
	for _, base := range apitest.Must(p.Servers[0].Versions("novel").Bases(p.Ctx, time.Now())) {
		if text := apitest.Must(base.Text()).Text(); strings.Contains(text, "libel") {
			t.Errorf("the store keeps %q", text)
		}
	}
}

func (p *restorablePress) expectNoVersionWith(words string) {
	for _, v := range apitest.JSON[api.Versions](p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", "")).Versions {
		if strings.Contains(p.Do(200, p.Admin, "GET", fmt.Sprintf("manuscripts/novel/versions/%d/content?format=markdown", v.ID), ""), words) {
			p.t.Errorf("version %d has %q", v.ID, words)
		}
	}
}

func TestNoVersionHasErasedWordsThatALaptopBroughtBackForAWhile(t *testing.T) {
	knownbug.Open(t, "TV5", `has "libel"`)
	p, _ := startNovel(t)
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	monday := p.backUp()
	p.add(ben, " A libel.")
	ben.SetOffline(true)
	p.Eventually("Ann has it", func() bool { return strings.Contains(ann.novel.Text(), "libel") })
	p.replace(ann, " A libel.", "")
	ann.SetOffline(true)

	p.restoreWithRecovery(monday, time.Hour)
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
	p.comeBack(ben)
	p.export()
	p.comeBack(ann)
	p.expectNovel("One is here. Two is here. Three is here.")
	p.expectNoVersionWith("libel")
}

func TestNoVersionHasErasedWordsWhoseDeletionOldDisksHadLost(t *testing.T) {
	libel := strings.Repeat(" A libel.", 400)
	p, _ := startNovel(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, libel)
	p.cut(0)
	putBack := p.copyDisks()
	p.replace(ann, libel, "")
	p.add(ann, " Ann.")
	ann.SetOffline(true)
	putBack()
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
	p.comeBackAlone(ann)
	p.expectNovel("One is here. Two is here. Three is here. Ann.")
	p.expectNoVersionWith("libel")
}

func TestALargeDeletionThatOldDisksHadLostKeepsItsVersionIfTheErasureWasEarlier(t *testing.T) {
	chapter := strings.Repeat(" A chapter.", 400)
	p, _ := startNovel(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, chapter)
	p.cut(0)
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
	putBack := p.copyDisks()
	p.replace(ann, chapter, "")
	p.add(ann, " Ann.")
	ann.SetOffline(true)
	putBack()
	p.comeBackAlone(ann)
	p.expectNovel("One is here. Two is here. Three is here. Ann.")
	kept := apitest.JSON[api.Versions](p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", "")).Versions
	if len(kept) != 1 || kept[0].Length < len(chapter) {
		t.Errorf("the versions are %+v", kept)
	}
}

// fallBackAfterOldDisks has Ann delete a long passage, which old disks bring back. They are cut before she returns. The versions
// are erased before all that, or else on the old disks.
func fallBackAfterOldDisks(t *testing.T, passage string, erasedEarlier bool) *restorablePress {
	p, _ := startNovel(t)
	erase := func() { p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "") }
	ann := p.person("ann", auth.Write)
	p.add(ann, passage)
	p.cut(0)
	if erasedEarlier {
		erase()
	}
	putBack := p.copyDisks()
	p.replace(ann, passage, "")
	p.add(ann, " Ann.")
	ann.SetOffline(true)
	putBack()
	if !erasedEarlier {
		erase()
	}
	p.cut(0)
	p.comeBackAlone(ann)
	p.expectNovel("One is here. Two is here. Three is here. Ann.")
	return p
}

func TestNoVersionHasErasedWordsThoughTheOldDisksWereCut(t *testing.T) {
	knownbug.Open(t, "XB2", `has "libel"`)
	fallBackAfterOldDisks(t, strings.Repeat(" A libel.", 400), false).expectNoVersionWith("libel")
}

func TestAFallbackAfterOldDisksKeepsItsVersionIfTheErasureWasEarlier(t *testing.T) {
	chapter := strings.Repeat(" A chapter.", 400)
	p := fallBackAfterOldDisks(t, chapter, true)
	kept := apitest.JSON[api.Versions](p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", "")).Versions
	if len(kept) == 0 || kept[0].Length < len(chapter) {
		t.Errorf("the versions are %+v", kept)
	}
}
