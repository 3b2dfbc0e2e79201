package api_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

func statusAfter(held net.Conn, rest string) int {
	io.WriteString(held, rest)
	answer := apitest.Must(http.ReadResponse(bufio.NewReader(held), nil))
	defer answer.Body.Close()
	return answer.StatusCode
}

func TestAWriterWhoIsLoweredDuringAnUploadReplacesNothing(t *testing.T) {
	s, b := startWithHook(t, 3*time.Second)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content?format=text", "Hello")
	b.Allow("ann", grants{"book*": auth.Write})
	ann := s.Token("ann", nil)
	held := beginRequest(t, s, ann+"\r\nIf-Match: *", "PUT", "manuscripts/book/content?format=text&force=true", len("Gone."))
	io.WriteString(held, "G")
	s.Eventually("the hook is asked", func() bool { return b.Counts().Questions > 0 })
	s.Do(200, ann, "GET", "manuscripts/book", "")
	b.Allow("ann", grants{"book*": auth.Suggest})
	s.Eventually("Ann may not write", func() bool {
		status, _ := tryCall(s, time.Minute, ann, "PUT", "manuscripts/book", "")
		return status == 403
	})
	if status, text := statusAfter(held, "one."), s.Do(200, s.Admin, "GET", "manuscripts/book/content?format=text", ""); status != 403 || text != "\nHello" {
		t.Errorf("the import gets %d, and the book reads %q", status, text)
	}
}

func TestATokenThatExpiresDuringAnUploadStoresNoImage(t *testing.T) {
	s := start(t, 1)
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	image := apitest.Must(base64.StdEncoding.DecodeString("R0lGODlhAQABAIAAAAAAAP///ywAAAAAAQABAAACAkQBADs="))
	path, expires := fmt.Sprintf("manuscripts/book/images/%x", sha256.Sum256(image)), time.Now().Add(3*time.Second)
	held := beginRequest(t, s, s.Secret.Mint(auth.Claims{Subject: "ann", Expires: expires, Grants: grants{"book": auth.Write}}), "PUT", path, len(image))
	held.Write(image[:1])
	time.Sleep(time.Until(expires))
	if status := statusAfter(held, string(image[1:])); status != 401 {
		t.Errorf("the upload gets %d", status)
	}
	s.Do(404, s.Admin, "GET", path, "")
}
