package api_test

import (
	"archive/zip"
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// shareLink shares a manuscript, and returns the link.
func shareLink(s *apitest.Site, token, name, level string) api.Shared {
	return apitest.JSON[api.Shared](s.Do(200, token, "POST", "manuscripts/"+name+"/share", `{"level":"`+level+`"}`))
}

// beginRequest sends the head of a request that promises a body of some length, and none of that body.
func beginRequest(t *testing.T, s *apitest.Site, token, method, path string, length int) net.Conn {
	conn := apitest.Must(net.Dial("tcp", strings.TrimPrefix(s.URLs[0], "http://")))
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s /v1/%s HTTP/1.1\r\nHost: stet\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", method, path, token, length)
	return conn
}

// tryCall calls the API, and returns status 0 if there is no answer in time.
func tryCall(s *apitest.Site, within time.Duration, token, method, path, body string) (status int, answer string) {
	ctx, cancel := context.WithTimeout(s.Ctx, within)
	defer cancel()
	request := apitest.Must(http.NewRequestWithContext(ctx, method, s.URLs[0]+"/v1/"+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	return response.StatusCode, string(start)
}

// One token's idle connections must leave room for everybody else's exports.
func TestOneTokenCannotHoldEveryPlaceForExports(t *testing.T) {
	for method, level := range map[string]auth.Level{"GET": auth.Read, "PUT": auth.Write} {
		t.Run(level.String(), func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", "manuscripts/leaflet/content", "A leaflet.")
			s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "A novel.")
			mallory := s.Token("mallory", grants{"leaflet": level})
			for _, token := range []string{mallory, shareLink(s, mallory, "leaflet", level.String()).Token} {
				for range 8 {
					beginRequest(t, s, token, method, "manuscripts/leaflet/content", 1)
				}
			}
			time.Sleep(3 * time.Second)
			ann := s.Token("ann", grants{"novel": auth.Write})
			if status, answer := tryCall(s, 40*time.Second, ann, "GET", "manuscripts/novel/content", ""); status != 200 {
				t.Fatalf("somebody else's export gets %d: %s", status, answer)
			}
		})
	}
}

// Bytes that were never sent must not be charged for, least of all to other guests and after the link is revoked.
func TestAGuestsEmptyRequestsDoNotShutOutTheOtherGuests(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/leaflet/content", "A leaflet.")
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "A novel.")
	ann := s.Token("ann", grants{"leaflet": auth.Write, "novel": auth.Write})
	public, coauthor := shareLink(s, ann, "leaflet", "read"), shareLink(s, ann, "novel", "write")
	for range 200 { // each is charged as 4 s
		beginRequest(t, s, public.Token, "POST", "certificates", api.MaxImportWithImages).Close()
	}
	time.Sleep(time.Second)
	s.Do(201, s.Admin, "POST", "revocations", `{"id":"`+public.ID+`"}`)

	if status, answer := tryCall(s, 40*time.Second, coauthor.Token, "GET", "manuscripts/novel/content", ""); status != 200 {
		t.Errorf("the link is revoked, and a guest of another book gets %d: %s", status, answer)
	}
}

// A request that was begun before a revocation must not be finished long after it.
func TestARevokedTokenCannotFinishARequestThatItHeldOpen(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "An early draft.")
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"early"}`)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "A year of work.")
	dismissed := s.Token("mallory", grants{"novel": auth.Admin})
	const body = `{"discard":true}`
	held := beginRequest(t, s, dismissed, "POST", "manuscripts/novel/versions/1/restore", len(body))
	time.Sleep(time.Second)
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"mallory"}`)
	s.Do(401, dismissed, "GET", "manuscripts/novel", "")
	time.Sleep(6 * time.Second) // the documents allow a revocation 2 s, or at most 5

	io.WriteString(held, body)
	held.SetReadDeadline(time.Now().Add(30 * time.Second))
	answer, _ := bufio.NewReader(held).ReadString('\n')
	if text := s.Do(200, s.Admin, "GET", "manuscripts/novel/content", ""); !strings.Contains(text, "A year of work.") {
		t.Fatalf("the revoked token's request got %q, and the manuscript now reads %q", strings.TrimSpace(answer), text)
	}
}

// No export may have a link that runs a script, however the link is spelled in the text.
func TestNoExportHasALinkThatRunsAScript(t *testing.T) {
	const scriptMark = `{\"type\":\"link\",\"attrs\":{\"href\":\"javascript:alert(1)\"}}`
	s := start(t, 1)
	for name, ops := range map[string]string{
		"renamed": `[{"insert":"\n"},{"insert":"click","attributes":{"mark:link":true,"mark:link.href":"javascript:alert(1)"}}]`,
		"onBlock": `[{"insert":"\n","attributes":{"block":"image","block.src":"a.png","block.$marks":"json:[` + scriptMark + `]"}}]`,
		"inside":  `[{"insert":"\n"},{"insert":"\ufffc","attributes":{"atom":"note","atom.$content":"json:[{\"type\":\"text\",\"text\":\"click\",\"marks\":[` + scriptMark + `]}]"}}]`,
	} {
		m := s.Synced(s.Laptop(client.Options{}), name)
		apitest.Must(0, m.Edit(apitest.JSON[delta.Delta](ops)))
		apitest.Must(0, m.WaitSaved(s.Ctx))
		for format, live := range map[string]string{"html": `href="javascript:`, "markdown": `](javascript:`, "prosemirror": `"href":"javascript:`} {
			if file := s.Do(200, s.Admin, "GET", "manuscripts/"+name+"/content?format="+format, ""); strings.Contains(file, live) {
				t.Errorf("%s, as %s: %s", name, format, file)
			}
		}
	}
}

// The editor shows a comment that nobody has signed as "Unverified". A Word file must not pass it off as genuine.
func TestAWordExportDoesNotVouchForAForgedComment(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "Chapter one.")
	guest := s.Laptop(client.Options{Token: shareLink(s, s.Token("ann", grants{"novel*": auth.Write}), "novel", "comment").Token})
	novel, notes := s.Synced(guest, "novel"), s.Synced(guest, "novel/comments")
	apitest.Must(0, novel.Mark(1, 7, delta.Attribute{Type: "comment", Name: "t1", Value: "true"}))
	apitest.Must(0, notes.Insert(0, `{"thread":"t1","id":"n1","at":1700000000000,"by":"Chief Editor","text":"Approved for print."}`+"\n"))
	apitest.Must(0, novel.WaitSaved(s.Ctx))
	apitest.Must(0, notes.WaitSaved(s.Ctx))

	file := []byte(s.Do(200, s.Admin, "GET", "manuscripts/novel/content?format=docx", ""))
	part := apitest.Must(apitest.Must(zip.NewReader(bytes.NewReader(file), int64(len(file)))).Open("word/comments.xml"))
	comments := string(apitest.Must(io.ReadAll(part)))
	if strings.Contains(comments, `w:author="Chief Editor"`) && !strings.Contains(strings.ToLower(comments), "unverified") {
		t.Fatalf("a guest's comment is exported as the chief editor's: %s", comments[strings.Index(comments, "<w:comment "):])
	}
}

func TestAWordExportVouchesForExactlyWhatWasSignedUntilItsTokenIsRevoked(t *testing.T) {
	s := start(t, 1)
	public, private, _ := ed25519.GenerateKey(nil)
	encode := base64.RawURLEncoding.EncodeToString
	certified := apitest.JSON[api.Certified](s.Do(200, s.Token("Ann", grants{"novel*": auth.Write}), "POST", "certificates", `{"key":"`+encode(public)+`"}`))
	signed := func(id, more string) string {
		message := `["stet note","novel/comments","t1","` + id + `",1700000000000,"Ann","Cut <this>.",null,null]`
		signature := certified.Certificate + "." + encode(ed25519.Sign(private, []byte(message)))
		return `{"thread":"t1","id":"` + id + `","at":1700000000000,"by":"Ann","text":"Cut <this>.","signature":"` + signature + `"` + more + "}\n"
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=html", `<span data-comment="t1">Chapter</span> one.`)
	notes := s.Synced(s.Laptop(client.Options{}), "novel/comments")
	apitest.Must(0, notes.Insert(0, signed("genuine", "")+signed("genuine", "")+signed("padded", `,"TEXT":"Print it."`)+signed("altered", `,"text":"Keep it."`)))
	apitest.Must(0, notes.WaitSaved(s.Ctx))
	expectAuthors := func(want ...string) (file string) {
		t.Helper()
		file = s.Do(200, s.Admin, "GET", "manuscripts/novel/content?format=docx", "")
		part := apitest.Must(apitest.Must(zip.NewReader(strings.NewReader(file), int64(len(file)))).Open("word/comments.xml"))
		said := apitest.Must(io.ReadAll(part))
		if bytes.Contains(said, []byte("Print it.")) {
			t.Error("a key in capitals has replaced the words that were signed")
		}
		var got []string
		for _, found := range regexp.MustCompile(`w:author="(.*?)"`).FindAllSubmatch(said, -1) {
			got = append(got, string(found[1]))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the authors are %q", got)
		}
		return file
	}
	file := expectAuthors("Ann", "Ann", "(unverified) Ann")
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=docx", file)
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"Ann"}`)
	expectAuthors("(unverified) Ann", "(unverified) Ann", "(unverified) Ann")
}
