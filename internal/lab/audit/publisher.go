//go:build linux

package audit

// The run of --publisher: sign-in and the access hook, as docs/access.md describes them. The audit plays the publisher's
// identity provider and backend.

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
)

const accessTTL = 4 * time.Second

func runPublisher(g *auditor) {
	g.rec.add(Event{What: "plan", Text: "publisher"})
	p := startPublisher(g)
	rig.Kill(g.Servers...)
	for _, s := range g.Servers {
		s.Command = append(s.Command, "--oidc-issuer", p.url, "--oidc-client-id", "editor",
			"--access-hook", p.url+"/hook", "--hook-secret-file", g.Dir+"/hook-secret", "--access-ttl", accessTTL.String())
	}
	g.Start(g.Servers...)
	g.ready()
	g.api("PUT", importPath("vault"), `[{"insert":"private"}]`)

	var stories sync.WaitGroup
	for _, story := range []func(){
		p.forgeries, p.identities, p.answers, p.demotion, p.outage, p.links,
		func() { g.commenter("comment") }, func() { g.commenter("suggest") }, g.suggester, g.othersRemarks,
		g.retiredCommenter, g.formerWriter, g.othersImages,
		g.quotas, g.expiringPins, g.pinLimit,
		g.draw(40).merges, g.draw(41).rivalImports, g.refusedImports, g.importsWhileTyping, g.discard,
	} {
		stories.Go(story)
	}
	stories.Wait()
	p.rotation()
	rig.Kill(g.Nodes()...)
	g.rec.Lock() // for good: the record is complete
}

// A publisher has an identity provider and a backend at one address.
type publisher struct {
	*auditor
	url string

	mu      sync.Mutex
	keys    map[string]ed25519.PrivateKey // those that it publishes, by id
	replies map[string]http.HandlerFunc   // by subject and manuscript; a list's manuscript is ""
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func base64url(b []byte) string { return base64.RawURLEncoding.EncodeToString(b) }

func jwk(id string, key ed25519.PrivateKey) fields {
	return fields{"kty": "OKP", "crv": "Ed25519", "kid": id, "x": base64url(key.Public().(ed25519.PublicKey))}
}

type fields = map[string]any

func startPublisher(g *auditor) *publisher {
	p := &publisher{auditor: g, keys: map[string]ed25519.PrivateKey{"first": newKey()}, replies: map[string]http.HandlerFunc{}}
	mux := http.NewServeMux()
	p.url = httptest.NewServer(mux).URL
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(fields{"issuer": p.url, "jwks_uri": p.url + "/keys"})
	})
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) {
		p.mu.Lock()
		defer p.mu.Unlock()
		var keys []fields
		for id, key := range p.keys {
			keys = append(keys, jwk(id, key))
		}
		json.NewEncoder(w).Encode(fields{"keys": keys})
	})
	mux.HandleFunc("/hook", p.serveHook)
	mux.HandleFunc("/elsewhere", says(200, `{"level":"admin"}`))
	return p
}

func says(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func (p *publisher) serveHook(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if !p.backend.signed(r.Header, body) {
		p.rec.add(Event{What: "error", Text: "a question to the hook is not signed: " + string(body)})
	}
	var question struct {
		Data struct{ Subject, Manuscript string }
	}
	decode(body, &question)
	p.mu.Lock()
	reply := p.replies[question.Data.Subject+" "+question.Data.Manuscript]
	p.mu.Unlock()
	if reply == nil {
		reply = says(200, `{"level":"none"}`)
	}
	reply(w, r)
}

func (p *publisher) reply(sub, doc string, with http.HandlerFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.replies["oidc:"+sub+" "+doc] = with
}

func (p *publisher) allow(sub, doc, level string) {
	p.reply(sub, doc, says(200, `{"level":"`+level+`"}`))
}

// unsigned returns the first two parts of a good token, after some changes. A nil takes a claim out.
func (p *publisher) unsigned(sub string, header, changes fields) string {
	now := time.Now().Unix()
	claims := fields{"iss": p.url, "aud": "editor", "sub": sub, "iat": now, "exp": now + 3600}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	return base64url([]byte(asJSON(header))) + "." + base64url([]byte(asJSON(claims)))
}

func sign(unsigned string, key ed25519.PrivateKey) string {
	return unsigned + "." + base64url(ed25519.Sign(key, []byte(unsigned)))
}

func (p *publisher) signIn(sub string, changes fields) string {
	return sign(p.unsigned(sub, fields{"alg": "EdDSA", "kid": "first"}, changes), p.keys["first"])
}

// reach says what a token gets of a manuscript, over HTTP and on the wire.
func (g *auditor) reach(token, doc string) string {
	server := g.Servers[0].HTTP
	status, _ := call("GET", server, exportPath(doc), token, "")
	return fmt.Sprint(status, ", ", speak(server, opening(token, doc, anyHello, askToRead), nil))
}

const (
	letIn   = "200, the text"
	keptOut = "40[13], refusal [345]"
	// A token that names an unknown key may be told to try again, as may one whose backend gives no answer.
	notLetIn = "(40[13]|503), refusal [34589]"
)

func (p *publisher) forgeries() {
	all, own := fields{"*": "admin"}, newKey()
	with := func(claim string, value any) string { return p.signIn("mallory", fields{"grants": all, claim: value}) }
	headed := func(header fields) string { return p.unsigned("mallory", header, fields{"grants": all}) }
	good := with("name", "Mallory")
	p.expect("the provider's keys", func() bool { return p.reach(good, "vault") == letIn })

	symmetric := headed(fields{"alg": "HS256", "kid": "first"})
	mac := hmac.New(sha256.New, p.keys["first"].Public().(ed25519.PublicKey))
	mac.Write([]byte(symmetric))
	honest := strings.Split(p.signIn("mallory", fields{"grants": fields{}}), ".")
	var certified struct{ Certificate string }
	_, answer := p.as(good, "POST", "/v1/certificates", asJSON(fields{"key": jwk("", own)["x"]}))
	decode(answer, &certified)
	hour := time.Now().Add(time.Hour).Unix()
	for what, token := range map[string]string{
		"another issuer":             with("iss", p.url+"/"),
		"no issuer":                  with("iss", nil),
		"another audience":           with("aud", []string{"editor2", "mail"}),
		"no audience":                with("aud", nil),
		"no subject":                 with("sub", nil),
		"no time of issue":           with("iat", nil),
		"no expiry":                  with("exp", nil),
		"an expiry in the past":      with("exp", time.Now().Unix()-2),
		"a start in an hour":         with("nbf", hour),
		"empty grants":               strings.Join(honest, "."),
		"grants of the wrong shape":  with("grants", []string{"*"}),
		"grants of an unknown level": with("grants", fields{"*": "owner"}),
		"grants of a number":         with("grants", fields{"*": 4}),
		"no signature":               headed(fields{"alg": "none"}) + ".",
		"an empty signature":         headed(fields{"alg": "EdDSA", "kid": "first"}) + ".",
		"another's signature":        headed(fields{"alg": "EdDSA", "kid": "first"}) + "." + honest[2],
		"the public key as a secret": symmetric + "." + base64url(mac.Sum(nil)),
		"another key":                sign(headed(fields{"alg": "EdDSA", "kid": "first"}), own),
		"another key, and no id":     sign(headed(fields{"alg": "EdDSA"}), own),
		"its own key in its header":  sign(headed(fields{"alg": "EdDSA", "kid": "own", "jwk": jwk("own", own)}), own),
		"a comment's certificate":    certified.Certificate,
	} {
		p.probe("a token with "+what, p.reach(token, "vault"), notLetIn)
	}
}

func (p *publisher) identities() {
	grants := fields{"vault": "read"}
	p.probe("a token that expires while connected",
		speak(p.Servers[0].HTTP, opening(p.signIn("tim", fields{"grants": grants, "exp": time.Now().Unix() + 8}), "vault", anyHello, askToRead), func() {}), "refusal 4")

	// The claims of Stet's own links must mean nothing in a provider's token.
	p.allow("boss", "vault", "admin")
	p.probe("a token that names another's hook", p.reach(p.signIn("spy", fields{"hook": "oidc:boss"}), "vault"), keptOut)
	p.allow("narrow", "vault", "admin")
	p.probe("a token with other grants, whom the hook would let in", p.reach(p.signIn("narrow", fields{"grants": fields{"x": "read"}}), "vault"), keptOut)
	p.probe("Stet's own subject of that name", p.reach(p.token("boss", "--ask-hook"), "vault"), keptOut)
	two := p.signIn("spy", nil) + " " + p.signIn("spy2", fields{"grants": grants})
	p.probe("two people's tokens together", speak(p.Servers[0].HTTP, opening(two, "vault", anyHello, askToRead), nil), "refusal 5")

	rita := p.signIn("rita", fields{"grants": grants})
	link := p.share(rita, "vault", "read")
	p.api("POST", "/v1/revocations", `{"subject":"rita"}`)
	p.probe("the provider's rita, once Stet's own is revoked", p.reach(rita, "vault"), letIn)
	revoke := sync.OnceFunc(func() { p.api("POST", "/v1/revocations", `{"subject":"oidc:rita"}`) })
	p.probe("she is revoked while connected", speak(p.Servers[1].HTTP, opening(rita, "vault", anyHello, askToRead), revoke), "refusal [345]")
	p.refused("a revoked subject of the provider", rita)
	p.refused("her link", link)
}

// rotation replaces the provider's key.
func (p *publisher) rotation() {
	grants := fields{"grants": fields{"vault": "read"}}
	old, second := p.signIn("ann", grants), newKey()
	p.mu.Lock()
	p.keys = map[string]ed25519.PrivateKey{"second": second}
	p.mu.Unlock()
	fresh := sign(p.unsigned("ann", fields{"alg": "EdDSA", "kid": "second"}, grants), second)
	p.expect("a new key to work", func() bool { return p.reach(fresh, "vault") == letIn })
	p.probe("a withdrawn key", p.reach(old, "vault"), notLetIn)
}

func (p *publisher) answers() {
	slow := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(6 * time.Second)
		says(200, `{"level":"admin"}`)(w, r)
	}
	for what, reply := range map[string]http.HandlerFunc{
		"an error":         says(500, `{"level":"admin"}`),
		"a redirect":       says(307, `{"level":"admin"}`),
		"nothing":          says(200, ``),
		"no level":         says(200, `{"grants":{"*":"admin"}}`),
		"an unknown level": says(200, `{"level":"owner"}`),
		"a number":         says(200, `{"level":4}`),
		"half an answer":   says(200, `{"level":"admin"`),
		"too late":         slow,
	} {
		p.reply(what, "vault", reply)
		p.probe("the hook answers "+what, p.reach(p.signIn(what, nil), "vault"), notLetIn)
	}

	token := p.signIn("ada", nil)
	for _, doc := range []string{"*", "v*", "vaul", "vault/"} {
		p.allow("ada", doc, "admin")
		p.as(token, "PUT", pathOf(doc), "")
	}
	p.reply("ada", "", says(200, `{"level":"admin","grants":{"*":"admin"}}`))
	_, list := p.as(token, "GET", "/v1/manuscripts?prefix=vault", "")
	p.probe("a list goes by the hook's grants", strings.Contains(string(list), `"vault"`), "true")
	p.probe("but reading does not, nor by answers about other names", p.reach(token, "vault"), keptOut)
	p.probe("nor does reading its comments", p.reach(token, "vault/comments"), keptOut)
	for _, c := range [][2]string{{"GET", "/v1/backup"}, {"POST", "/v1/backups"}, {"GET", "/v1/cluster"}, {"GET", "/v1/revocations"},
		{"DELETE", "/v1/recovery"}, {"DELETE", "/v1/laptops/x"}, {"DELETE", "/v1/pins?silent_days=0"},
		{"GET", pathOf("vault") + "/versions"}, {"GET", pathOf("vault") + "/images/" + strings.Repeat("0", 64)}, {"POST", pathOf("*") + "/share"}} {
		status, _ := p.as(token, c[0], c[1], `{"level":"read"}`)
		p.probe("the hook's admin: "+c[0]+" "+c[1], status, "40[03]")
	}
}

// waits reports whether an edit is still unsaved after some seconds.
func waits(m *client.Manuscript) bool {
	time.Sleep(3 * time.Second)
	return m.Status().Unsaved > 0
}

// saves waits until a laptop's edits are saved, though it may have been refused and be pausing.
func (l *guest) saves(doc string) {
	m := must(l.Manuscript(doc))
	l.SetOffline(false)
	l.g.expect("edits to "+doc+" to be saved", func() bool { return m.Status().Settled && m.Status().Unsaved == 0 })
}

// demotion lowers and raises the level of somebody who stays connected.
func (p *publisher) demotion() {
	const doc = "demoted"
	p.allow("dee", doc, "write")
	l := p.guest("dee", client.Options{Token: p.signIn("dee", nil)})
	m := l.synced(doc)
	sure(m.Insert(0, "one"))
	l.synced(doc)
	p.allow("dee", doc, "read")
	time.Sleep(accessTTL + time.Second)
	sure(m.Insert(3, " two"))
	p.probe("an edit after a demotion waits", fmt.Sprint(waits(m), " ", textOf(p.export(doc))), "true one")

	p.allow("dee", doc, "none")
	time.Sleep(accessTTL + time.Second)
	p.api("PUT", importPath(doc), `[{"insert":"secret one"}]`)
	p.api("POST", pathOf(doc)+"/cut", "")
	waits(m)
	p.probe("what somebody reads who has been shut out", m.Text(), "one two")

	p.allow("dee", doc, "write")
	l.saves(doc)
	p.probe("the text and fallbacks once she is let in again", fmt.Sprint(textOf(p.export(doc)), " ", l.inexact.Load()), "secret one two 0")
	sure(l.Close())
}

// outage has the backend fail again and again while somebody types.
func (p *publisher) outage() {
	const doc = "outage"
	p.allow("otto", doc, "write")
	token := p.signIn("otto", nil)
	l := p.guest("otto", client.Options{Token: token})
	m := l.synced(doc)
	var typed strings.Builder
	typeFor := func(d time.Duration) {
		for start := time.Now(); time.Since(start) < d; time.Sleep(10 * time.Millisecond) {
			word := fmt.Sprint(typed.Len(), " ")
			typed.WriteString(word)
			sure(m.Insert(m.Len(), word))
		}
	}
	hang := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	for _, failure := range []http.HandlerFunc{says(503, ""), hang} {
		p.reply("otto", doc, failure)
		typeFor(accessTTL + time.Second)
		before := textOf(p.export(doc))
		typeFor(2 * time.Second)
		p.probe("with the backend down, nothing more is saved", textOf(p.export(doc)) == before, "true")
		p.probe("and a newcomer is told to wait", p.reach(token, doc), "503, refusal 9")
		p.api("POST", pathOf(doc)+"/cut", "")
		p.allow("otto", doc, "write")
		typeFor(2 * time.Second)
		l.saves(doc)
	}
	p.probe("all that was typed is there, and the fallbacks", fmt.Sprint(textOf(p.export(doc)) == typed.String(), l.inexact.Load()), "true 0")
	sure(l.Close())
}

// share returns a link's token, or "" if it is refused.
func (g *auditor) share(token, doc, level string) string {
	var link struct{ Token string }
	_, answer := g.as(token, "POST", pathOf(doc)+"/share", `{"level":"`+level+`","seconds":999999999}`)
	decode(answer, &link)
	return link.Token
}

func claimsOf(token string) (claims struct{ Exp int64 }) {
	decode(must(base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])), &claims)
	return claims
}

func (p *publisher) links() {
	const doc = "linked"
	p.api("PUT", importPath(doc), `[{"insert":"text"}]`)
	p.allow("lynn", doc, "admin")
	p.allow("lynn", "vault", "admin")
	lynn := p.signIn("lynn", nil)
	writing, reading := p.share(lynn, doc, "write"), p.share(lynn, doc, "read")
	passedOn := p.share(writing, doc, "write")
	statuses := func(token string) (all []int) {
		for _, c := range [][3]string{{"GET", "/content"}, {"PUT", "/content?force=true", "text"}, {"POST", "/cut"}} {
			status, _ := p.as(token, c[0], pathOf(doc)+c[1], c[2])
			all = append(all, status)
		}
		return all
	}
	p.probe("a link to write, and one passed on", slices.Concat(statuses(writing), statuses(passedOn)), `\[200 200 403 200 200 403\]`)
	p.probe("a link to read, and what it can share", fmt.Sprint(statuses(reading), p.share(reading, doc, "comment")), `\[200 403 403\]`)
	p.probe("a link, on its sharer's other manuscript", p.reach(passedOn, "vault"), keptOut)
	p.probe("links last at most 30 days", max(claimsOf(writing).Exp, claimsOf(passedOn).Exp) <= time.Now().Unix()+30*86400, "true")

	p.allow("lynn", doc, "read")
	time.Sleep(accessTTL + time.Second)
	p.probe("links whose sharer may now only read", slices.Concat(statuses(writing), statuses(passedOn)), `\[200 403 403 200 403 403\]`)
	p.probe("such a link asks for a pin on the comments", speak(p.Servers[0].HTTP, opening(passedOn, doc+"/comments", anyHello, askToWrite), nil), "refusal 5")
	shutOut := sync.OnceFunc(func() { p.allow("lynn", doc, "none") })
	p.probe("a link is connected while its sharer is shut out", speak(p.Servers[0].HTTP, opening(passedOn, doc, anyHello, askToRead), shutOut), "refusal [57]")
	p.probe("that link afterwards", p.reach(passedOn, doc), keptOut)
}
