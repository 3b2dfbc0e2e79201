package api_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/threads"
)

func TestUnsentRemarksStayVerifiedUnderAnotherSubjectsToken(t *testing.T) {
	for _, change := range [][2]string{{"link", "dee"}, {"dee", "link"}, {"dee", "eve"}} {
		t.Run(change[0]+" to "+change[1], func(t *testing.T) {
			d := startDebate(t)
			token := func(of string) string {
				if of == "link" {
					return shareLink(d.Site, d.ann, "novel", "comment").Token
				}
				return d.Token(of, grants{"novel*": auth.Comment})
			}
			laptop := d.Laptop(client.Options{Token: token(change[0])})
			theirs := apitest.Must(d.Synced(laptop, "novel").Threads(d.Ctx))
			laptop.SetOffline(true)
			apitest.Must(theirs.Start(4, "rained", "Sure?"))
			name := theirs.List()[2].Remarks[0].Claimed()
			laptop.SetToken(token(change[1]))
			laptop.SetOffline(false)
			apitest.Must(0, theirs.WaitSaved(d.Ctx))
			d.expect(undisturbed + "[{4 6}] " + name + ": Sure? ")
		})
	}
}

func TestEachGuestOfALinkIsAPersonOfTheirOwn(t *testing.T) {
	for _, by := range []string{"laptop", "call"} {
		t.Run(by, func(t *testing.T) {
			d := startDebate(t)
			link := shareLink(d.Site, d.ann, "novel", "comment").Token
			id, before := "marias", d.notes.Text()
			highlight := func(book *client.Manuscript, at, n int) {
				d.save(book, delta.Op{Retain: at}, delta.Op{Retain: n, Attributes: delta.Attributes{{Type: threads.MarkType, Name: id, Value: "true"}}})
			}
			if by == "call" {
				d.Do(201, link, "POST", debated, `{"id":"marias","at":4,"quote":"rained.","text":"Yes."}`)
			} else {
				book := d.Synced(d.Laptop(client.Options{Token: link}), "novel")
				marias := apitest.Must(book.Threads(d.Ctx))
				id = apitest.Must(marias.Start(4, "rained", "Yes."))
				apitest.Must(0, marias.WaitSaved(d.Ctx))
				highlight(book, 10, 1)
			}
			name := auth.Peek(link).Name

			other := d.Laptop(client.Options{Token: link})
			notes := d.Synced(other, "novel/comments")
			highlight(d.Synced(other, "novel"), 15, 4)
			d.expect(undisturbed + "[{4 7}] " + name + ": Yes. ")

			line := strings.TrimPrefix(notes.Text(), before)
			for _, again := range []string{line, regexp.MustCompile(`"desks":"[^"]*",`).ReplaceAllString(line, "")} {
				d.Do(204, d.ann, "DELETE", debated+"/"+id, "")
				d.Eventually("it has gone", func() bool { return !strings.Contains(notes.Text(), `"Yes."`) })
				d.save(notes, delta.Op{Retain: len(before)}, delta.Op{Insert: again})
				d.expect(undisturbed + "[] (unverified) " + name + ": Yes. ")
			}
		})
	}
}

// The laptop has read the lost log, and so goes on under a new key.
func TestAGuestsThreadsStayTheirOwnAfterARestore(t *testing.T) {
	for _, returns := range []string{"in the recovery", "late"} {
		t.Run(returns, func(t *testing.T) {
			d := startDebate(t)
			link := shareLink(d.Site, d.ann, "novel", "comment").Token
			laptop := d.Laptop(client.Options{Token: link})
			book := d.Synced(laptop, "novel")
			marias, restore := apitest.Must(book.Threads(d.Ctx)), backUpSite(d.Site)
			id := apitest.Must(marias.Start(4, "rained", "Sure?"))
			apitest.Must(0, marias.WaitSaved(d.Ctx))
			laptop.SetOffline(true)
			apitest.Must(marias.Reply(id, "Well?"))
			if restore(); returns == "late" {
				d.Do(200, d.Admin, "DELETE", "recovery", "")
			}
			laptop.SetOffline(false)
			apitest.Must(0, marias.WaitSaved(d.Ctx))
			d.Eventually("the highlight is back", func() bool { return strings.Contains(d.Do(200, d.ann, "GET", debated, ""), `"at":4`) })
			d.save(book, delta.Op{Retain: 10}, delta.Op{Retain: 1, Attributes: delta.Attributes{{Type: threads.MarkType, Name: id, Value: "true"}}})
			name := auth.Peek(link).Name
			d.expect(undisturbed + "[{4 7}] " + name + ": Sure? " + name + ": Well? ")
		})
	}
}
