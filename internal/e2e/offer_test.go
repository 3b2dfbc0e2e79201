package e2e

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
)

// A service is a stet serve that can be backed up, lost, and restored at the same address.
type service struct {
	*rig.Rig
	t     *testing.T
	node  *rig.Process
	token string
}

func startService(t *testing.T, flags ...string) *service {
	s := &service{Rig: newRig(t), t: t}
	s.node = s.NewLone("serve", "")
	s.node.Command = append(s.node.Command, flags...)
	s.start()
	s.token = strings.TrimSpace(string(must(os.ReadFile(filepath.Join(s.node.Dir, "token")))))
	return s
}

func (s *service) start() {
	s.Start(s.node)
	check(s.t, s.Ready(s.node))
}

// operate runs a command, and returns what it prints.
func (s *service) operate(args ...string) string {
	s.t.Helper()
	said, err := s.Run(patience, []string{"STET_SERVER=" + s.node.HTTP, "STET_TOKEN=" + s.token}, args...)
	if err != nil {
		s.t.Fatalf("stet %v: %v: %s", args, err, said)
	}
	return said
}

// restore loses all but the secret, and starts again from a backup.
func (s *service) restore(backup string) {
	rig.Kill(s.node)
	secretFile := filepath.Join(s.node.Dir, "secret")
	secret := must(os.ReadFile(secretFile))
	check(s.t, s.node.SwapDisk(""))
	s.operate("restore", backup, "--no-revocations", "--data", s.node.Dir)
	check(s.t, os.WriteFile(secretFile, secret, 0o600))
	s.start()
}

func dialSync(address string) (*websocket.Conn, error) {
	conn, _, err := (&websocket.Dialer{Subprotocols: release.Sync.Names()}).Dial("ws://"+address+"/v1/sync", nil)
	return conn, err
}

// holdOffers returns the address of a proxy that keeps back each offer, and a function that returns the parts of the first.
func holdOffers(t *testing.T, server string) (address string, held func() []protocol.Offer) {
	var mu sync.Mutex
	var parts []protocol.Offer
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := dialSync(server)
		if err != nil {
			return
		}
		defer far.Close()
		near, err := (&websocket.Upgrader{Subprotocols: release.Sync.Names()}).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			for {
				kind, message, err := far.ReadMessage()
				if err != nil || near.WriteMessage(kind, message) != nil {
					return
				}
			}
		}()
		for {
			kind, message, err := near.ReadMessage()
			if err != nil {
				return
			}
			var passed []byte
			for _, frame := range framesOf(message) {
				offer, err := protocol.DecodeOffer(frame.Data)
				mu.Lock()
				if frame.Kind != protocol.FrameData || err != nil {
					passed = frame.Append(passed)
				} else if len(parts) == 0 || offer.Ask == parts[0].Ask {
					parts = append(parts, offer)
				}
				mu.Unlock()
			}
			if len(passed) > 0 {
				far.WriteMessage(kind, passed)
			}
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, func() []protocol.Offer {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(parts)
	}
}

func framesOf(message []byte) (frames []protocol.Frame) {
	for len(message) > 0 {
		frame, rest, err := protocol.NextFrame(message)
		frames, message = append(frames, must(frame, err)), rest
	}
	return frames
}

// sendOffer makes an offer as a new laptop, and returns the answer.
func (s *service) sendOffer(token, manuscript string, offer protocol.Offer) string {
	conn := must(dialSync(s.node.HTTP))
	defer conn.Close()
	var message []byte
	for _, frame := range []protocol.Frame{
		{Kind: protocol.FrameAuth, Data: []byte(token)},
		{Kind: protocol.FrameOpen, Channel: 1, Data: []byte(manuscript)},
		{Kind: protocol.FrameData, Channel: 1, Data: protocol.Hello{Key: protocol.Key{1}, Name: "mallory"}.Encode()},
		{Kind: protocol.FrameData, Channel: 1, Data: offer.Encode()},
	} {
		message = frame.Append(message)
	}
	check(s.t, conn.WriteMessage(websocket.BinaryMessage, message))
	deadline, _ := patient(s.t).Deadline()
	conn.SetReadDeadline(deadline)
	for {
		_, message, err := conn.ReadMessage()
		for _, frame := range framesOf(must(message, err)) {
			if protocol.KindOf(frame.Data) == protocol.MsgRefusal {
				return protocol.DecodeRefusal(frame.Data).Error()
			}
		}
	}
}

func TestABadOfferIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := startService(t)
	s.operate("create", "novel")
	s.operate("create", "other")
	s.operate("backup", "monday")
	address, held := holdOffers(t, s.node.HTTP)
	ann := must(client.Open(t.TempDir(), client.Options{Servers: []string{address}, Token: s.token}))
	defer ann.Close()
	novel := must(ann.Manuscript("novel"))
	check(t, novel.WaitSynced(patient(t)), novel.Insert(0, "Written after the backup."), novel.WaitSaved(patient(t)))
	s.operate("cut", "novel")
	s.restore("monday")
	eventually(t, "the laptop offers its state", func() bool { return len(held()) > 0 })
	ann.SetOffline(true)
	sound := held()[0] // a small state is one part

	state := func() string {
		return s.operate("stat", "novel", "--json") + s.operate("export", "novel") + s.operate("recovery", "--json") + s.operate("export", "other")
	}
	before := state()
	expectRefusal := func(token, manuscript string, change func(*protocol.Offer), want string) {
		t.Helper()
		offer := sound
		offer.Data = bytes.Clone(sound.Data)
		change(&offer)
		if got := s.sendOffer(token, manuscript, offer); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	reader := strings.TrimSpace(s.operate("token", "--secret-file", filepath.Join(s.node.Dir, "secret"), "--subject", "eve", "--read", "*"))
	expectRefusal(reader, "novel", func(*protocol.Offer) {}, "read")
	expectRefusal(s.token, "other", func(*protocol.Offer) {}, "not attested")
	expectRefusal(s.token, "novel", func(o *protocol.Offer) { o.Attestation.MAC = protocol.MAC{} }, "not attested")
	expectRefusal(s.token, "novel", func(o *protocol.Offer) { o.Attestation.Index++ }, "not attested")
	expectRefusal(s.token, "novel", func(o *protocol.Offer) { o.Total--; o.Data = o.Data[:o.Total] }, "damaged")
	for i := range sound.Data {
		expectRefusal(s.token, "novel", func(o *protocol.Offer) { o.Data[i] ^= 1 << (i % 8) }, "damaged")
	}
	if after := state(); after != before {
		t.Fatalf("before:\n%s\nafter:\n%s", before, after)
	}

	// The same offer, unchanged, is adopted; so the others were refused for what was wrong with them.
	answer := s.sendOffer(s.token, "novel", sound)
	if got := s.operate("export", "novel"); !strings.HasPrefix(got, "Written after the backup.\n") {
		t.Fatalf("%s; the text is %q", answer, got)
	}
}
