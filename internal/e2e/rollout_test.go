package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/ports"
)

func TestAnImportOutlastsTheSignalToStop(t *testing.T) {
	t.Parallel()
	r, port := newRig(t), must(ports.ReserveAny())
	t.Cleanup(port.Release)
	serve := &rig.Process{Name: "serve", Command: []string{stet, "serve", "--listen", port.Address(0)}}
	r.Start(serve)
	awaitLog(t, r, serve, "Stet is running")

	const body = "Let it stand."
	conn := must(net.Dial("tcp", port.Address(0)))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	fmt.Fprintf(conn, "PUT /v1/manuscripts/novel/content?format=markdown HTTP/1.1\r\nHost: stet\r\nAuthorization: Bearer %s\r\n"+
		"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", must(os.ReadFile(r.Path("data/token"))), len(body))
	if answer := must(http.ReadResponse(answers, nil)); answer.StatusCode != http.StatusContinue {
		t.Fatal(answer.Status)
	}

	stopped := make(chan struct{})
	go func() { rig.Terminate(serve); close(stopped) }()
	awaitLog(t, r, serve, "draining")
	fmt.Fprint(conn, body)
	if answer, err := http.ReadResponse(answers, nil); err != nil || answer.StatusCode/100 != 2 {
		t.Errorf("the import got %+v, %v", answer, err)
	}
	<-stopped
}
