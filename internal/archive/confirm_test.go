package archive_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/server"
)

func TestAWriteIsAnsweredOnceItIsArchivedOrElseSaysSo(t *testing.T) {
	p := startPress(t, server.Config{Partitions: 3})
	const image = "GIF89a of a swordfish"
	p.put("novel", "A chapter.")
	if p.archived("novel").Manuscript == nil {
		t.Error("an import is confirmed, and the archive lacks it")
	}
	p.Do(204, p.Admin, "PUT", imagePath("novel", image), image)
	if _, err := images.Of(p.archived("novel").Attached, "novel").Get(p.Ctx, blocks.ImageSource([]byte(image))); err != nil {
		t.Errorf("an image is confirmed, and the archive gives %v", err)
	}
	p.Do(201, p.Admin, "POST", "manuscripts/novel/versions", `{"name":"Proofs"}`)
	p.loseAndRestore()
	if list := p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", ""); !strings.Contains(list, "Proofs") {
		t.Errorf("the restored versions are %s", list)
	}

	p.awaitArchive()
	for name, want := range []string{"", "false"} {
		p.objects.isDown.Store(want != "")
		req := httptest.NewRequestWithContext(p.Ctx, "PUT", fmt.Sprint("/v1/manuscripts/essay", name, "/content"), strings.NewReader("An essay."))
		req.Header.Set("Authorization", "Bearer "+p.Admin)
		answer := httptest.NewRecorder()
		if p.Handler(0).ServeHTTP(answer, req); answer.Code != http.StatusOK || answer.Header().Get(api.ArchivedHeader) != want {
			t.Errorf("where the header should be %q, the answer is %d, %v", want, answer.Code, answer.Header())
		}
	}
}
