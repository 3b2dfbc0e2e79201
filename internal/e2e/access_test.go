package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
)

func mint(s auth.Secret, level auth.Level, life time.Duration) string {
	return s.Mint(auth.Claims{Subject: "test", Expires: time.Now().Add(life), Grants: map[string]auth.Level{"doc*": level}})
}

func refused(t *testing.T, err error, code client.RefusalCode, words string) {
	t.Helper()
	if r, ok := errors.AsType[*client.Refusal](err); !ok || r == nil || r.Code != code || !strings.Contains(r.Reason, words) {
		t.Fatalf("got %#v, want refusal %q with %q", err, code, words)
	}
}

func TestBadClientsGetClearErrorsAndHarmNobody(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, "--stores", "1", "--servers", "2"), patient(t)
	secret := c.secret()
	_, good := c.synced("doc")
	_, reader := c.open("doc", client.Options{Token: mint(secret, auth.Read, time.Hour), ReadOnly: func(string) bool { return true }})
	unharmed := func() {
		t.Helper()
		check(t, good.Insert(0, "x"), good.WaitSaved(ctx))
		eventually(t, "the reader has the edit", func() bool { return reader.Text() == good.Text() })
		if strings.Trim(good.Text(), "x") != "" {
			t.Fatalf("a refused edit arrived: %q", good.Text())
		}
	}

	for _, bad := range []struct {
		token, words string
		code         client.RefusalCode
	}{
		{"nonsense", "not valid", client.Unauthorized},
		{mint(auth.NewSecret(), auth.Admin, time.Hour), "not valid", client.Unauthorized},
		{mint(secret, auth.Write, -time.Hour), "expired", client.Expired},
		{mint(secret, auth.Read, time.Hour), "read", client.Denied},
		{secret.Mint(auth.Claims{Subject: "test", Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"other": auth.Admin}}), "no access", client.Denied},
	} {
		l, m := c.open("doc", client.Options{Token: bad.token})
		check(t, m.Insert(0, "refused"), m.WaitAcknowledged(ctx))
		refused(t, m.WaitSaved(ctx), bad.code, bad.words)
		if m.Text() != "refused" {
			t.Fatalf("the laptop shows %q", m.Text())
		}
		check(t, l.Close())
		unharmed()
	}

	frame := func(kind protocol.FrameKind, channel uint32, data string) []byte {
		return protocol.Frame{Kind: kind, Channel: channel, Data: []byte(data)}.Append(nil)
	}
	for _, bad := range []struct {
		message []byte
		code    protocol.Code
		words   string
	}{
		{[]byte{0xff, 0xff, 0xff}, protocol.Malformed, "malformed"},
		{frame(protocol.FrameData, 1, "\x01a short hello"), protocol.Malformed, "malformed"},
		{frame(protocol.FrameData, 1, strings.Repeat("x", protocol.MaxMessage+1)), protocol.TooLarge, "at most"},
		{make([]byte, 4*protocol.MaxFrames), protocol.TooLarge, "at most"},
	} {
		dialer := websocket.Dialer{Subprotocols: release.Sync.Names()}
		ws, _, err := dialer.DialContext(ctx, "ws://"+c.info().Servers[0]+"/v1/sync", nil)
		check(t, err)
		stop := context.AfterFunc(ctx, func() { ws.Close() })
		check(t, ws.WriteMessage(websocket.BinaryMessage, append(frame(protocol.FrameAuth, 0, c.info().Token), frame(protocol.FrameOpen, 1, "doc")...)))
		go ws.WriteMessage(websocket.BinaryMessage, bad.message) // the server may stop reading it
		_, answer, err := ws.ReadMessage()
		check(t, err)
		f, _, err := protocol.NextFrame(answer)
		check(t, err)
		if r := protocol.DecodeRefusal(f.Data); r == nil || r.Code != bad.code || !strings.Contains(r.Reason, bad.words) {
			t.Fatalf("got %#v, want refusal %d with %q", r, bad.code, bad.words)
		}
		stop()
		ws.Close()
		unharmed()
	}

	// A token that runs out ends the connection. The edits stay, and go with the next one.
	l, m := c.open("doc2", client.Options{Token: mint(secret, auth.Write, 2*time.Second)})
	eventually(t, "the token expires", func() bool { return m.Status().Refusal != nil })
	check(t, m.Insert(0, "late"))
	refused(t, m.WaitSaved(ctx), client.Expired, "expired")
	l.SetToken(mint(secret, auth.Write, time.Hour))
	check(t, m.WaitSaved(ctx))
	tokens := []string{mint(secret, auth.Write, -time.Hour), mint(secret, auth.Write, time.Hour)}
	_, renewed := c.open("doc2", client.Options{Renew: func(context.Context) (token string, _ error) {
		token, tokens = tokens[0], tokens[len(tokens)-1:]
		return token, nil
	}})
	if check(t, renewed.WaitSynced(ctx)); renewed.Text() != "late" {
		t.Fatalf("the renewed laptop shows %q", renewed.Text())
	}

	paste := book.Prose(1, 6<<20)
	check(t, good.Insert(0, paste), good.WaitSaved(ctx))
	eventually(t, "the paste arrives", func() bool { return reader.Len() == good.Len() })
	if _, fresh := c.synced("doc"); fresh.Text() != good.Text() || reader.Text() != good.Text() || !strings.HasPrefix(good.Text(), paste) {
		t.Fatal("the paste reads differently")
	}
}
