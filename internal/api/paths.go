package api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/protocol"
)

// A name is one segment of a path, so its slashes are escaped. But some proxies decode them, and one call then reads as another:
//
//	DELETE /v1/manuscripts/manual%2Fversions    deletes the chapter "manual/versions"
//	DELETE /v1/manuscripts/manual/versions      erases the versions of "manual"
//
// So clients repeat the path in a header, which no proxy decodes.

// withPathAsSent gives a path its escapes back. It changes nothing else, so no header can take a call past a proxy's rules.
func withPathAsSent(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		if sent := cmp.Or(req.Header.Get(apicall.PathHeader), strings.TrimPrefix(req.URL.RawPath, "/v1/")); sent != "" {
			meant, fits := withEscapesOf(req.URL, sent)
			if !fits {
				markAnswer(w)
				(&request{w: w}).reply(http.StatusBadRequest, fail(http.StatusBadRequest,
					"nothing was done, since the path %.300q is not the one in the header %s; have the proxy pass paths unchanged", req.URL.EscapedPath(), apicall.PathHeader))
				return
			}
			req = req.Clone(req.Context())
			req.URL = meant
		}
		next.ServeHTTP(w, req)
	}
}

// withEscapesOf returns an address whose path has the segments of one that was sent. That must be the same path, in which a proxy has
// decoded every slash or none.
func withEscapesOf(arrived *url.URL, sent string) (_ *url.URL, fits bool) {
	escaped, err := canonical("/v1/" + sent)
	if err != nil {
		return nil, false
	}
	meant := *arrived
	meant.RawPath = escaped
	own, _ := canonical(cmp.Or(arrived.RawPath, arrived.EscapedPath()))
	return &meant, meant.EscapedPath() == escaped && (own == escaped || !strings.Contains(own, "%2F"))
}

// canonical escapes each segment of a path whole. Go ignores all of a path's escapes if it lacks any, such as a space's.
func canonical(path string) (string, error) {
	segments := strings.Split(path, "/")
	for i, segment := range segments {
		plain, err := url.PathUnescape(segment)
		if err != nil {
			return "", err
		}
		segments[i] = strings.ReplaceAll(url.PathEscape(plain), ".", "%2E")
	}
	return strings.Join(segments, "/"), nil
}

// namelessDeletions are the routes that destroy something in any manuscript, under a path that could well be a chapter's name. The other
// deletions within a manuscript do nothing unless the path has one of its own ids.
var namelessDeletions = []string{
	"DELETE /v1/manuscripts/{name}/versions", "DELETE /v1/manuscripts/{name}/versions/{id}",
	"DELETE /v1/manuscripts/{name}/anchors", "DELETE /v1/manuscripts/{name}/recovery",
}

// refuseIfAmbiguous is for a caller that has not repeated its path. It refuses a call that a proxy may have made out of the
// deletion or the export of another manuscript. Any other call would lack its body, or get an answer of another shape.
func (a *API) refuseIfAmbiguous(route route, r *request) error {
	path := strings.TrimPrefix(r.URL.EscapedPath(), "/v1/")
	if r.name == "" || r.Header.Get(apicall.PathHeader) != "" || strings.Contains(strings.ToUpper(path), "%2F") {
		return nil
	}
	other := strings.TrimPrefix(r.URL.Path, "/v1/manuscripts/")
	if route.pattern == versionContentRoute {
		other = strings.TrimSuffix(other, "/content")
	} else if r.Method != http.MethodDelete {
		return nil
	}
	if other == r.name || protocol.CheckName(other) != nil {
		return nil
	}
	if !slices.Contains(namelessDeletions, route.pattern) {
		if ledger, err := a.ledger(r.ctx, other); err != nil || !ledger.Exists() && !ledger.Erased { // a deletion is often repeated
			return err
		}
	}
	return fail(http.StatusConflict, "nothing was done, since this is a call on %q, or one on %q whose %%2F a proxy has decoded; "+
		"repeat the path from after /v1/, as you sent it, in the header %s", r.name, other, apicall.PathHeader)
}

// nameInPath returns the manuscript's name. A browser takes "." and ".." for steps in the path, even if they are escaped, and the
// router takes "/" for its end. So those may be followed by a tab, which no name has.
func nameInPath(req *http.Request) string {
	name := req.PathValue("name")
	if name == ".\t" || name == "..\t" || name == "/\t" {
		return strings.TrimSuffix(name, "\t")
	}
	return name
}
