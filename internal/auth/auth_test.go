package auth

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestSecretFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "secret")
	made, err := LoadOrCreateSecret(path)
	if err != nil {
		t.Fatal(err)
	}
	if NewSecret().Save(path) == nil {
		t.Error("Save replaced a secret")
	}
	if again, err := LoadOrCreateSecret(path); err != nil || again != made {
		t.Errorf("a second load gave another secret (%v)", err)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("mode %v", info.Mode())
	}
	os.WriteFile(path, []byte("abcd\n"), 0o600)
	if _, err := LoadOrCreateSecret(path); err == nil {
		t.Error("a short secret was accepted")
	}
}

func TestNodeTLS(t *testing.T) {
	secret := NewSecret()
	at := func(off time.Duration) *tls.Config {
		c := secret.NodeTLS()
		c.Time = func() time.Time { return time.Now().Add(off) }
		return c
	}
	stranger := NewSecret().NodeTLS()
	stranger.InsecureSkipVerify = true
	for _, c := range []struct {
		name           string
		server, client *tls.Config
		ok             bool
	}{
		{"clocks a day apart", at(-12 * time.Hour), at(12 * time.Hour), true},
		{"a stranger calls", at(0), stranger, false},
		{"a stranger answers", stranger, at(0), false},
		{"no certificate", at(0), &tls.Config{InsecureSkipVerify: true}, false},
		{"zero secrets", Secret{}.NodeTLS(), Secret{}.NodeTLS(), false},
	} {
		l, err := tls.Listen("tcp", "127.0.0.1:0", c.server)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			if conn, err := l.Accept(); err == nil {
				conn.Write([]byte{1})
				conn.Close()
			}
		}()
		var conn net.Conn
		if conn, err = tls.Dial("tcp", l.Addr().String(), c.client); err == nil {
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		l.Close()
		if (err == nil) != c.ok {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestTokens(t *testing.T) {
	secret, now := NewSecret(), time.Unix(2e9, 0)
	claims := Claims{Subject: "ann", ID: "1", IssuedAt: now, Expires: now.Add(time.Hour),
		Grants: map[string]Level{"novel/*": Read, "novel/one": Write, "notes": Admin}}
	token := secret.Mint(claims)
	if got, err := secret.Verify(token, now.Add(-time.Hour)); err != nil || !reflect.DeepEqual(got, claims) {
		t.Errorf("got %+v, %v", got, err)
	}
	for doc, want := range map[string]Level{"novel/one": Write, "novel/two": Read, "novel": None, "notes": Admin, "notes2": None} {
		if got := claims.Level(doc); got != want {
			t.Errorf("%s: %v, want %v", doc, got, want)
		}
	}
	if _, err := secret.Verify(token, claims.Expires); !errors.Is(err, ErrExpired) {
		t.Errorf("after its time: %v", err)
	}
	exp := jwt.MapClaims{"exp": claims.Expires.Unix()}
	for name, token := range map[string]string{
		"empty":          "",
		"another secret": NewSecret().Mint(claims),
		"cut short":      token[:len(token)-2],
		"unsigned":       must(jwt.NewWithClaims(jwt.SigningMethodNone, exp).SignedString(jwt.UnsafeAllowNoneSignatureType)),
		"never expires":  must(jwt.New(jwt.SigningMethodHS256).SignedString(secret.derive("tokens"))),
	} {
		if _, err := secret.Verify(token, now); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := (Secret{}).Verify(Secret{}.Mint(claims), now); err == nil {
		t.Error("the zero secret accepted a token")
	}
}

func TestSeveralTokensAllowWhatAnyValidOneOfThatPersonDoes(t *testing.T) {
	secret, now := NewSecret(), time.Unix(1_000_000, 0)
	mint := func(subject string, lasts time.Duration, doc string, level Level) string {
		return secret.Mint(Claims{Subject: subject, Expires: now.Add(lasts), Grants: map[string]Level{doc: level}})
	}
	expired := mint("ann", -time.Minute, "old", Write)
	tokens := []string{
		expired, mint("ann", time.Hour, "novel", Read), mint("ann", time.Minute, "novel", Write), mint("ann", time.Hour, "poems", Read),
		mint("ben", time.Second, "diary", Admin), NewSecret().Mint(Claims{Subject: "ann", Expires: now.Add(time.Hour), Grants: map[string]Level{"*": Admin}}),
	}
	c, err := VerifyAll(strings.Join(tokens, " "), now, secret.Verify)
	if err != nil || c.Subject != "ann" || !maps.Equal(c.Grants, map[string]Level{"novel": Write, "poems": Read}) || !c.Expires.Equal(now.Add(time.Minute)) {
		t.Errorf("got %+v, %v", c, err)
	}
	if c, _ := VerifyAll(strings.Join(tokens, " "), c.Expires, secret.Verify); c.Level("novel") != Read {
		t.Errorf("after the writing token has expired, got %+v", c)
	}
	if _, err := VerifyAll(expired+" nonsense", now, secret.Verify); !errors.Is(err, ErrExpired) {
		t.Errorf("with no valid token, got %v", err)
	}
	if _, err := VerifyAll(strings.Repeat(tokens[1]+" ", MaxTokens)+tokens[1], now, secret.Verify); !errors.Is(err, ErrInvalid) {
		t.Errorf("with too many, got %v", err)
	}
}

// A link that was shared from such a token would name nobody to ask about, and so hold whatever the hook said later.
func TestATokenThatLeavesItToTheHookNeedsASubject(t *testing.T) {
	secret, now := NewSecret(), time.Now()
	token := secret.Mint(Claims{Expires: now.Add(time.Hour)})
	if _, err := secret.Verify(token, now); !errors.Is(err, ErrInvalid) {
		t.Errorf("got %v, want ErrInvalid", err)
	}
}

func TestRevocationsAreFoundInALog(t *testing.T) {
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	want := Revocation{Subject: `ann "the thief"`, Time: time.Unix(1_800_000_000, 0).UTC()}
	want.Log(logger)
	logger.Info("api", "path", `msg=revoked revocation="{}"`)
	log.WriteString(`{"revocations":[{"id":"listed"}]}`)
	got, err := ReadRevocations(strings.NewReader("Jan 05 host stet[1]: " + log.String()))
	if err != nil || len(got) != 2 || got[0] != want || got[1].ID != "listed" {
		t.Errorf("%+v, %v", got, err)
	}
}
