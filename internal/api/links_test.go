package api_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

func nameIn(token string) any {
	claims := jwt.MapClaims{}
	jwt.NewParser().ParseUnverified(token, claims)
	return claims["name"]
}

func marshal(v any) string { return string(apitest.Must(json.Marshal(v))) }

func TestEachGuestHasANameThatSaysWhoseGuestTheyAre(t *testing.T) {
	s := start(t, 1)
	ann := s.Token("Ann", grants{"novel*": auth.Write})
	first, second := shareLink(s, ann, "novel", "write").Token, shareLink(s, ann, "novel", "write").Token
	if nameIn(first) == nameIn(second) {
		t.Errorf("two links are both %q", nameIn(first))
	}
	rename := func(token, name string) string {
		return apitest.JSON[api.Link](s.Do(200, token, "POST", "guest", marshal(api.Guest{Name: name}))).Token
	}
	maria := rename(rename(first, "Mary"), " Maria  José ")
	passedOn := apitest.JSON[api.Shared](s.Do(200, maria, "POST", "manuscripts/novel/share", `{"level":"read","guest":"Bo"}`)).Token
	for token, want := range map[string]string{maria: "Maria José (guest of Ann)", passedOn: "Bo (guest of Ann)"} {
		if got := nameIn(token); got != want {
			t.Errorf("the name is %q, not %q", got, want)
		}
	}
	for _, name := range []string{"", "Eve (guest of Chief)", "Chief\u202e", "Chief\u00ad", strings.Repeat("x", 61)} {
		s.Do(400, first, "POST", "guest", marshal(api.Guest{Name: name}))
	}
	s.Do(403, ann, "POST", "guest", `{"name":"Chief Editor"}`)
}

func TestALinkIsWithdrawnOnlyByThoseWhomItCameFrom(t *testing.T) {
	s := start(t, 1)
	all := grants{"novel*": auth.Write}
	ann := s.Token("ann", all)
	link, other := shareLink(s, ann, "novel", "write").Token, shareLink(s, ann, "novel", "write").Token
	renamed := apitest.JSON[api.Link](s.Do(200, link, "POST", "guest", `{"name":"Maria"}`)).Token
	passedOn, kept := shareLink(s, link, "novel", "read").Token, shareLink(s, link, "novel", "read").Token
	unshare := func(status int, caller, token string) {
		s.Do(status, caller, "POST", "unshare", marshal(api.Link{Token: token}))
	}

	unshare(403, s.Token("ben", all), link)
	unshare(403, other, link)
	unshare(403, other, passedOn)
	unshare(403, passedOn, link)
	unshare(400, ann, ann)
	unshare(400, ann, "nonsense")
	unshare(204, link, passedOn)
	s.Do(401, passedOn, "GET", "manuscripts", "")
	s.Do(200, kept, "GET", "manuscripts", "")
	for range 2 {
		unshare(204, s.Token("ann", all), link)
	}
	for _, token := range []string{link, renamed, kept} {
		s.Do(401, token, "GET", "manuscripts", "")
	}
	s.Do(200, other, "GET", "manuscripts", "")
}

// A speaker signs as the editor does.
type speaker struct {
	token, certificate string
	key                ed25519.PrivateKey
}

func newSpeaker(s *apitest.Site, token string) speaker {
	public, private, _ := ed25519.GenerateKey(nil)
	body := marshal(api.KeyToCertify{Key: base64.RawURLEncoding.EncodeToString(public)})
	return speaker{token, apitest.JSON[api.Certified](s.Do(200, token, "POST", "certificates", body)).Certificate, private}
}

func (p speaker) sign(message ...any) string {
	return p.certificate + "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(p.key, []byte(marshal(message))))
}

func (p speaker) note(thread, id, text, quote string) string {
	signature := p.sign("stet note", "novel/comments", thread, id, 1, "x", text, quote, nil)
	return fmt.Sprintf(`{"thread":%q,"id":%q,"at":1,"by":"x","text":%q,"quote":%q,"signature":%q}`+"\n", thread, id, text, quote, signature)
}

func (p speaker) retract(s *apitest.Site, status int, thread, note, replacement string) {
	signature := p.sign("stet retraction", "novel/comments", thread, note)
	body := api.Retraction{Thread: thread, Note: note, Replacement: strings.TrimSpace(replacement), Signature: signature}
	s.Do(status, p.token, "POST", "manuscripts/novel/retract", marshal(body))
}

func TestACommenterTakesBackOnlyTheirOwnWords(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "Chapter one.")
	ann := newSpeaker(s, s.Token("ann", grants{"novel*": auth.Write}))
	link := shareLink(s, ann.token, "novel", "comment").Token
	bo, cy := newSpeaker(s, link), newSpeaker(s, link)
	anns := ann.note("a", "1", "Hers 😀", "Chapter")
	reply, pushedIn := bo.note("a", "2", "Yes", ""), cy.note("a", "0", "First!", "")
	bos := strings.TrimSpace(bo.note("b", "3", "His", "one")) + ann.note("b", "4", "No", "")
	notes := s.Synced(s.Laptop(client.Options{Token: ann.token}), "novel/comments")
	apitest.Must(0, notes.Insert(0, pushedIn+anns+reply+bos))
	apitest.Must(0, notes.WaitSaved(s.Ctx))
	reads := func(want string) {
		t.Helper()
		if got := s.Synced(s.Laptop(client.Options{}), "novel/comments").Text(); got != want {
			t.Fatalf("the comments read\n%s\nnot\n%s", got, want)
		}
	}

	for _, other := range [][2]string{{"a", ""}, {"a", "1"}, {"a", "2"}, {"b", ""}} {
		cy.retract(s, 403, other[0], other[1], "")
	}
	speaker{cy.token, bo.certificate, cy.key}.retract(s, 403, "b", "", "")
	speaker{cy.token, ann.certificate, ann.key}.retract(s, 403, "a", "1", "")
	s.Do(403, link, "PUT", "manuscripts/novel%2Fcomments/content?force=true", "x")
	s.Do(403, link, "POST", "manuscripts/novel%2Fcomments/versions/1/restore", "{}")
	reads(pushedIn + anns + reply + bos)

	reworded := bo.note("a", "2", "Perhaps", "")
	bo.retract(s, 204, "a", "2", reworded)
	cy.retract(s, 204, "a", "0", "")
	cy.retract(s, 409, "a", "0", pushedIn)
	for range 2 {
		bo.retract(s, 204, "b", "", "")
	}
	reads(anns + reworded)

	for _, token := range []string{link, shareLink(s, link, "novel%2Fcomments", "write").Token} {
		notes := s.Synced(s.Laptop(client.Options{Token: token}), "novel/comments")
		apitest.Must(0, notes.Delete(0, len([]rune(anns))))
		s.Eventually("the deletion is refused", func() bool { return notes.Status().Refusal != nil })
	}
	reads(anns + reworded)
}

// One edit that a commenter may not make would hold up all of their later remarks, so their laptop must make none by itself.
func TestACommentersOfflineRemarksAreSavedBesideOthers(t *testing.T) {
	s := start(t, 1)
	for i, before := range []string{"", "first\n", "first", "", "first\n", "first"} {
		name, isRetired := fmt.Sprint("novel", i), i >= 3
		s.Do(200, s.Admin, "PUT", "manuscripts/"+name+"/content", "Chapter one.")
		anns := s.Synced(s.Laptop(client.Options{}), name+"/comments")
		apitest.Must(0, anns.Insert(0, before))
		apitest.Must(0, anns.WaitSaved(s.Ctx))
		for round := range 12 {
			laptop := s.Laptop(client.Options{Token: s.Token("bo", grants{name + "*": auth.Comment})})
			bos := s.Synced(laptop, name+"/comments")
			laptop.SetOffline(true)
			for who, notes := range map[string]*client.Manuscript{"ann": anns, "bo": bos} {
				line := fmt.Sprintf("{\"thread\":\"%s%d\"}\n", who, round)
				if text := notes.Text(); text != "" && !strings.HasSuffix(text, "\n") || who == "ann" && round%2 == 1 { // as a fallback's does
					line = "\n" + line
				}
				apitest.Must(0, notes.Insert(len(notes.Text()), line))
			}
			apitest.Must(0, anns.WaitSaved(s.Ctx))
			if isRetired {
				for _, pin := range apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/"+name+"%2Fcomments", "")).Pins {
					if strings.HasPrefix(pin.Name, "bo/") {
						s.Do(200, s.Admin, "DELETE", "manuscripts/"+name+"%2Fcomments/laptops/"+pin.Laptop, "")
					}
				}
				s.Do(200, s.Admin, "POST", "manuscripts/"+name+"%2Fcomments/cut", "")
			}
			laptop.SetOffline(false)
			s.Eventually("Bo has sent all", func() bool { return bos.Status().Settled || bos.Status().Refusal != nil })
			if why := bos.Status().Refusal; why != nil {
				t.Fatalf("after %q: %v", bos.Text(), why)
			}
			s.Eventually("Ann has his remark", func() bool { return strings.Contains(anns.Text(), fmt.Sprintf(`{"thread":"bo%d"}`, round)) })
		}
	}
}
