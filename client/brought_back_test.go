package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

// Ann brings an import back, less a word that she has deleted. Its file is then edited further, and still names its export.
func TestAFileThatIsEditedFurtherAfterARestoreBringsNoDeletedWordBack(t *testing.T) {
	t.Parallel()
	const content = "manuscripts/novel/content?format=markdown"
	s := &novelSite{Site: apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour}), t: t}
	s.importText(sevenParagraphs)
	file := strings.Replace(s.Do(200, s.Admin, "GET", content+"&with_version=true", ""), "Two", "Two rotten", 1)
	monday := s.backUp()
	s.Do(200, s.Admin, "PUT", content, file)
	ann := s.join("ann")
	ann.remove(" rotten")
	ann.sync()
	ann.goOffline()

	s.restoreWatched(monday)
	ann.sync()
	fresh := s.Do(200, s.Admin, "GET", content+"&with_version=true", "")
	s.Do(412, s.Admin, "PUT", content, strings.Replace(file, "Five", "Five sour", 1))
	s.expectText(sevenParagraphs)
	s.Do(200, s.Admin, "PUT", content, strings.Replace(fresh, "Five", "Five sour", 1))
	s.expectText(paragraphsWith("Five", "Five sour"))
}
