package api_test

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// takeAllPlaces begins as many large uploads as one person may have under way, and returns once each has its place.
func takeAllPlaces(t *testing.T, s *apitest.Site, token string) (held []net.Conn) {
	for range 4 {
		conn := beginRequest(t, s, token+"\r\nExpect: 100-continue", "PUT", "manuscripts/large/content?format=text", 1<<20)
		apitest.Must(io.ReadFull(conn, make([]byte, len("HTTP/1.1 100"))))
		held = append(held, conn)
	}
	return held
}

func TestAnImportIsNotMadeForACallerThatLeftTheLine(t *testing.T) {
	s := start(t, 1)
	ann := s.Token("ann", grants{"*": auth.Write})
	held := takeAllPlaces(t, s, ann)
	leaver := beginRequest(t, s, ann, "PUT", "manuscripts/book/content?format=text", len("Hello"))
	io.WriteString(leaver, "Hello")
	leaver.(*net.TCPConn).CloseWrite()
	if status := statusAfter(leaver, ""); status != http.StatusServiceUnavailable {
		t.Errorf("it gets %d", status)
	}
	for _, conn := range held {
		conn.Close()
	}
	s.Do(404, s.Admin, "GET", "manuscripts/book", "")
}
