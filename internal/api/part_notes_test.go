package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
)

func TestAPartHasEachNoteThatItCitesOrListsTheLoss(t *testing.T) {
	s := startWith(t, "# One\n\nA claim.[^ibid]\n\n# Two\n\nAnother claim.[^ibid]\n\n[^ibid]: Harbour records.\n")
	for _, format := range []string{"markdown", "html"} {
		for part, hasNote := range map[string]bool{"section=One": true, "section=Two": false, "from=7&to=9": false} {
			request := apitest.Must(http.NewRequestWithContext(s.Ctx, "GET", s.URLs[0]+"/v1/"+bookContent+format+"&"+part, nil))
			request.Header.Set("Authorization", "Bearer "+s.Admin)
			answer := apitest.Must(http.DefaultClient.Do(request))
			body := string(apitest.Must(io.ReadAll(answer.Body)))
			answer.Body.Close()
			if lost := answer.Header.Get(api.LostHeader); strings.Contains(body, "Harbour") != hasNote || strings.Contains(lost, "footnotes") == hasNote {
				t.Errorf("%s as %s is %q, and lists %q", part, format, body, lost)
			}
		}
	}
}
