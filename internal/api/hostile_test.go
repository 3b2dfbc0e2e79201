package api_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
)

func TestOnlySomeUploadsAreReadAtOnce(t *testing.T) {
	s := start(t, 1)
	var conns []net.Conn
	for range 40 {
		conn := apitest.Must(net.Dial("tcp", strings.TrimPrefix(s.URLs[0], "http://")))
		defer conn.Close()
		fmt.Fprintf(conn, "PUT /v1/manuscripts/book/content HTTP/1.1\r\nHost: stet\r\nAuthorization: Bearer %s\r\n", s.Admin)
		fmt.Fprintf(conn, "Content-Length: %d\r\nExpect: 100-continue\r\n\r\n", api.MaxImport)
		conns = append(conns, conn)
	}
	invited := 0
	for _, conn := range conns {
		conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		if n, _ := conn.Read(make([]byte, 100)); n > 0 {
			invited++
		}
	}
	if invited > 16 {
		t.Errorf("the server would hold %d bodies of 16 MiB", invited)
	}
}
