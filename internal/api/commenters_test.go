package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/threads"
)

// A debate is a book in which Ann has started the thread "hers", and Cy, who may only comment, "his".
type debate struct {
	*apitest.Site
	t           *testing.T
	ann, cy     string
	laptop      *client.Laptop // Cy's
	book, notes *client.Manuscript
}

const debated = "manuscripts/novel/threads"

func startDebate(t *testing.T) debate {
	s := start(t, 1)
	d := debate{Site: s, t: t, ann: s.Token("ann", grants{"novel*": auth.Write}), cy: s.Token("cy", grants{"novel*": auth.Comment})}
	s.Do(200, d.ann, "PUT", "manuscripts/novel/content", "It rained. He lied.")
	s.Do(201, d.ann, "POST", debated, `{"id":"hers","at":1,"quote":"It","text":"True."}`)
	s.Do(201, d.cy, "POST", debated, `{"id":"his","at":12,"quote":"He","text":"Print?"}`)
	d.laptop = s.Laptop(client.Options{Token: d.cy})
	d.book, d.notes = s.Synced(d.laptop, "novel"), s.Synced(d.laptop, "novel/comments")
	return d
}

const undisturbed = "[{1 2}] ann: True. [{12 2}] cy: Print? "

func (d debate) expect(want string) {
	d.t.Helper()
	got := ""
	for _, thread := range apitest.JSON[api.Threads](d.Do(200, d.ann, "GET", debated, "")).Threads {
		got += fmt.Sprint(thread.Ranges, " ")
		for _, remark := range thread.Remarks {
			got += remark.Author + ": " + remark.Text + " "
		}
	}
	if got != want {
		d.t.Errorf("the threads are %q, not %q", got, want)
	}
}

func (d debate) save(m *client.Manuscript, patch ...delta.Op) {
	apitest.Must(0, m.Edit(patch))
	apitest.Must(0, m.WaitSaved(d.Ctx))
}

// deletedApproval returns the line of a reply that Ann has taken back.
func (d debate) deletedApproval() string {
	before := d.notes.Text()
	d.Do(201, d.ann, "POST", debated+"/his/remarks", `{"id":"yes","text":"Yes."}`)
	d.Eventually("Cy has it", func() bool { return d.notes.Text() != before })
	line := strings.TrimPrefix(d.notes.Text(), before)
	d.Do(204, d.ann, "DELETE", debated+"/his/remarks/yes", "")
	d.Eventually("it has gone", func() bool { return d.notes.Text() == before })
	return line
}

func TestACommenterSpoilsNobodysRemark(t *testing.T) {
	d := startDebate(t)
	for _, at := range []int{1, strings.Index(d.notes.Text(), "True."), strings.Index(d.notes.Text(), "\n")} {
		d.save(d.notes, delta.Op{Retain: at}, delta.Op{Insert: "x"})
		d.expect(undisturbed)
	}
	d.save(d.notes, delta.Op{Retain: 9, Attributes: delta.Attributes{{Type: "bold", Value: "true"}}})
	if strings.Contains(d.Do(200, d.ann, "GET", "manuscripts/novel%2Fcomments/content?format=delta", ""), `"bold"`) {
		t.Error("Cy has formatted Ann's remark")
	}
	d.save(d.notes, delta.Op{Insert: "x"})
	d.Do(403, d.cy, "DELETE", debated+"/hers", "")
	d.expect(undisturbed)

	d.save(d.notes, delta.Op{Insert: threads.Action{Thread: "hers", Remark: "first", Text: "Did he lie?", Time: time.Now()}.Unsigned("cy")})
	d.expect("[{1 2}] ann: True. (unverified) cy: Did he lie? [{12 2}] cy: Print? ")
}

func TestACommenterMovesOnlyTheirOwnHighlights(t *testing.T) {
	d := startDebate(t)
	mark := func(thread, value string) delta.Attributes {
		return delta.Attributes{{Type: threads.MarkType, Name: thread, Value: value}}
	}
	d.save(d.book, delta.Op{Retain: 3, Attributes: mark("hers", "")}, delta.Op{Retain: 11, Attributes: mark("hers", "true")},
		delta.Op{Retain: 5, Attributes: mark("his", "true")})
	d.expect("[{1 2}] ann: True. [{12 7}] cy: Print? ")
}

func TestACommenterBringsBackNobodysRemarkAsVerified(t *testing.T) {
	t.Run("whole", func(t *testing.T) {
		d := startDebate(t)
		d.save(d.notes, delta.Op{Retain: len(d.notes.Text())}, delta.Op{Insert: d.deletedApproval()})
		d.expect(undisturbed + "(unverified) ann: Yes. ")
	})
	t.Run("in halves around a remark that is then deleted", func(t *testing.T) {
		d := startDebate(t)
		line, at := d.deletedApproval(), len(d.notes.Text())
		d.Do(201, d.cy, "POST", debated+"/his/remarks", `{"id":"glue","text":"Glue."}`)
		d.Eventually("Cy has it", func() bool { return len(d.notes.Text()) > at })
		d.save(d.notes, delta.Op{Retain: at}, delta.Op{Insert: line[:30]}, delta.Op{Retain: len(d.notes.Text()) - at}, delta.Op{Insert: line[30:]})
		d.Do(204, d.cy, "DELETE", debated+"/his/remarks/glue", "")
		d.expect(undisturbed)
	})
	t.Run("as the rewording of their own", func(t *testing.T) {
		d := startDebate(t)
		r := threads.Retraction{Thread: "his", Note: "his", Replacement: strings.TrimSpace(d.deletedApproval())}
		r.Signature = d.Secret.KeyFor(d.cy, apitest.Must(d.Secret.Verify(d.cy, time.Now()))).Sign(r.Message("novel/comments"))
		d.Do(403, d.cy, "POST", "manuscripts/novel/retract", string(apitest.Must(json.Marshal(r))))
		d.expect(undisturbed)
	})
}

func TestCommentersWhoWriteAtOnceAreAllSavedAndVerified(t *testing.T) {
	d := startDebate(t)
	var all []*client.Threads
	for i := range 4 {
		laptop := d.Laptop(client.Options{Token: d.Token(fmt.Sprint("c", i), grants{"novel*": auth.Comment})})
		all = append(all, apitest.Must(d.Synced(laptop, "novel").Threads(d.Ctx)))
	}
	for _, remark := range []string{"Short.", strings.Repeat("é\"", threads.MaxText/3), "Short."} {
		for _, theirs := range all {
			apitest.Must(theirs.Start(4, "rained", remark))
			apitest.Must(theirs.Reply("hers", remark))
		}
	}
	for _, theirs := range all {
		apitest.Must(0, theirs.WaitSaved(d.Ctx))
	}
	listed := d.Do(200, d.ann, "GET", debated, "")
	if verified, placed := strings.Count(listed, `"verified":true`), strings.Count(listed, `"at":4`); verified != 2+24 || placed != 12 {
		t.Errorf("%d remarks are verified, and %d threads are on their words", verified, placed)
	}
}

func TestACommenterMovesNoImportedHighlight(t *testing.T) {
	d := startDebate(t)
	typeAs(d.Site, d.ann, "novel/comments", threads.Action{Thread: "old", Remark: "old", Quote: "It", Text: "Hm."}.Unsigned("Dee"))
	d.save(d.book, delta.Op{Retain: 4}, delta.Op{Retain: 6, Attributes: delta.Attributes{{Type: threads.MarkType, Name: "old", Value: "true"}}})
	typeAs(d.Site, d.cy, "novel/comments", threads.Action{Thread: "own", Remark: "own", Quote: "It", Text: "Ah."}.Unsigned("cy"))
	d.save(d.book, delta.Op{Retain: 4}, delta.Op{Retain: 6, Attributes: delta.Attributes{{Type: threads.MarkType, Name: "own", Value: "true"}}})
	d.expect("[{4 6}] (unverified) cy: Ah. [] (unverified) Dee: Hm. " + undisturbed)
}

func TestAGuestBringsBackNoOtherGuestsRemarkOfRelease12(t *testing.T) {
	d := startDebate(t)
	line := newSpeaker(d.Site, shareLink(d.Site, d.ann, "novel", "comment").Token).note("his", "yes", "Yes.", "")
	notes := d.Synced(d.Laptop(client.Options{Token: shareLink(d.Site, d.ann, "novel", "comment").Token}), "novel/comments")
	if d.save(notes, delta.Op{Retain: len(notes.Text())}, delta.Op{Insert: line}); strings.Contains(notes.Text(), line) {
		t.Error("the signed line is back")
	}
}

func TestACommentersLaptopBringsBackTheRemarksThatARestoreLost(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("late=", late), func(t *testing.T) {
			d := startDebate(t)
			d.Do(201, d.ann, "POST", debated+"/his/remarks", `{"id":"yes","text":"Yes."}`)
			his, restore := apitest.Must(d.book.Threads(d.Ctx)), backUpSite(d.Site)
			d.Do(204, d.ann, "DELETE", debated+"/his/remarks/yes", "")
			d.Do(201, d.ann, "POST", debated+"/his/remarks", `{"text":"No."}`)
			d.Eventually("Cy has it", func() bool { return strings.Contains(d.notes.Text(), `"No."`) })
			d.laptop.SetOffline(true)
			apitest.Must(his.Start(4, "rained", "Sure?"))
			if restore(); late {
				d.Do(200, d.Admin, "DELETE", "recovery", "")
			}
			d.laptop.SetOffline(false)
			d.Eventually("all is saved", func() bool { return d.book.Status().Unsaved+d.notes.Status().Unsaved == 0 })
			d.expect(undisturbed + "ann: No. [{4 6}] cy: Sure? ")
		})
	}
}

func TestARetiredCommentersRemarksArriveVerified(t *testing.T) {
	d := startDebate(t)
	his := apitest.Must(d.book.Threads(d.Ctx))
	d.laptop.SetOffline(true)
	apitest.Must(his.Start(4, "rained", "Sure?"))
	apitest.Must(his.Reply("his", "Well?"))
	d.Do(200, d.Admin, "DELETE", "pins?subject=cy", "")
	d.Do(204, d.ann, "PATCH", debated+"/hers/remarks/hers", `{"text":"False."}`)
	d.laptop.SetOffline(false)
	apitest.Must(0, his.WaitSaved(d.Ctx))
	d.expect("[{1 2}] ann: False. [{12 2}] cy: Print? cy: Well? [{4 6}] cy: Sure? ")
}

func TestAGuestsRemarksStayVerifiedUnderAnotherSharersLink(t *testing.T) {
	d := startDebate(t)
	laptop := d.Laptop(client.Options{Token: shareLink(d.Site, d.ann, "novel", "comment").Token})
	theirs := apitest.Must(d.Synced(laptop, "novel").Threads(d.Ctx))
	laptop.SetOffline(true)
	apitest.Must(theirs.Start(4, "rained", "Sure?"))
	name := theirs.List()[2].Remarks[0].Claimed()
	laptop.SetToken(shareLink(d.Site, d.Admin, "novel", "comment").Token)
	laptop.SetOffline(false)
	apitest.Must(0, theirs.WaitSaved(d.Ctx))
	d.expect(undisturbed + "[{4 6}] " + name + ": Sure? ")
}
