package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// A deadLine is a connection to a cluster that may have died without a word: what is written then goes nowhere.
type deadLine struct {
	net.Conn
	dead *atomic.Bool
}

func (c deadLine) Write(b []byte) (int, error) {
	if c.dead.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// joinLeaver starts a laptop, and returns a function that has it leave just as the cluster dies.
func joinLeaver(s *novelSite, name string) (l *novelLaptop, leave func()) {
	var dead atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return deadLine{conn, &dead}, err
	}
	l = s.open(s.t.TempDir(), client.Options{Token: s.token(name, auth.Write), Dial: dial})
	l.sync()
	return l, func() {
		l.sync()
		dead.Store(true)
		ctx, cancel := context.WithTimeout(s.Ctx, 200*time.Millisecond)
		defer cancel()
		if l.Leave(ctx) == nil {
			s.t.Fatal("the Leave got through")
		}
		l.goOffline()
		dead.Store(false)
	}
}

func awaitLeft(l *novelLaptop) {
	l.site.Eventually("the laptop has left", func() bool {
		if why := l.Status().Refusal; why != nil && why.Code == client.NotArchived {
			l.site.backUp()
		}
		l.laptop.SetToken(l.site.token("ben", auth.Write)) // so that it tries again at once, and not in 30 s
		time.Sleep(100 * time.Millisecond)
		return l.Status().Left
	})
}

// One restore of the newest backup, and every laptop is back during the recovery. Ben alone holds his last edits.
func TestALeaverBringsItsEditsBackExactly(t *testing.T) {
	for _, cutSinceBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("cut since the backup: ", cutSinceBackup), func(t *testing.T) {
			s, ann := writtenNovel(t)
			ben, leave := joinLeaver(s, "ben")
			monday := s.backUp()
			ann.goOffline()
			ben.typeAfter("Two", " ripe")
			ben.remove("\nFive limes.")
			ben.sync()
			if cutSinceBackup {
				s.cut(ben)
			}
			leave()

			s.restore(monday)
			ann.sync()
			ben.visit()
			s.endRecovery()
			awaitLeft(ben)

			s.expectText(paragraphsWith("Two", "Two ripe", "\nFive limes.", ""))
			if why := ben.told(client.FellBack); len(why) > 0 {
				t.Errorf("Ben fell back: %q", why)
			}
		})
	}
}

// Ann's laptop is lost with the cluster. Ben has read her saved edit, and his laptop is back during the recovery.
func TestALeaverDoesNotDropWhatOnlyItHolds(t *testing.T) {
	s, ann := writtenNovel(t)
	ben, leave := joinLeaver(s, "ben")
	monday := s.backUp()
	ann.typeAfter("Seven nuts.", "\nAnn's new chapter.")
	ann.sync()
	ann.goOffline()
	leave()

	s.restore(monday)
	ben.visit()
	s.endRecovery()
	awaitLeft(ben)

	if got := s.read().Text(); !strings.Contains(got, "Ann's new chapter.") {
		copies, _ := ben.laptop.Copies()
		t.Errorf("Ann's saved chapter is gone: the novel reads %q. Ben's laptop has deleted it, with %d notices of a fallback and %d copies",
			got, len(ben.told(client.FellBack)), len(copies))
	}
}

// Four laptops stop reading the lost log at four points, and return after the recovery. None has an unsent edit, and
// nobody has written since the restore. So the one that read furthest holds the right text.
func TestLaptopsWithoutABaseDoNotEachAddTheirOwnVersion(t *testing.T) {
	t.Parallel()
	for _, furthestFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("furthest first: ", furthestFirst), func(t *testing.T) {
			s, ann := writtenNovel(t)
			monday := s.backUp()
			var laptops []*novelLaptop
			word := " pears"
			for i, next := range []string{" LIBEL", " draft", " better", " final"} {
				ann.typeAfter("Two", next)
				ann.remove(word)
				ann.sync()
				word = next
				l := s.join(fmt.Sprint("editor", i))
				l.goOffline()
				laptops = append(laptops, l)
			}
			want := ann.Text()
			ann.goOffline()

			s.restore(monday)
			s.endRecovery()
			for i := range laptops {
				if furthestFirst {
					i = len(laptops) - 1 - i
				}
				laptops[i].sync()
			}
			s.expectText(want)
		})
	}
}

// Ben's edits were saved, and his laptop is lost with the cluster. Ann has read them all. Cyd then changes another
// paragraph, far from Ben's, so that nothing conflicts.
func TestALateLaptopBringsBackSavedEditsAndUndoesNone(t *testing.T) {
	t.Parallel()
	bold := delta.Attribute{Type: "bold", Value: "true"}
	for name, lose := range map[string]func(s *novelSite, work, cydWrites func(), ann, ben *novelLaptop){
		"after the recovery": func(s *novelSite, work, cydWrites func(), _, _ *novelLaptop) {
			monday := s.backUp()
			work()
			s.restore(monday)
			cydWrites()
			s.endRecovery()
		},
		"after a second restore": func(s *novelSite, work, cydWrites func(), _, _ *novelLaptop) {
			monday := s.backUp()
			work()
			s.restore(monday)
			cydWrites()
			s.restore(s.backUp())
		},
		"after the same backup is restored twice": func(s *novelSite, work, cydWrites func(), _, _ *novelLaptop) {
			monday := s.backUp()
			work()
			s.restore(monday)
			dan := s.join("dan") // he only looks, but his laptop is then ahead of the backup, on a branch of its own
			dan.goOffline()
			s.restore(monday)
			dan.sync()
			cydWrites()
		},
		"after a restore of an older backup": func(s *novelSite, work, cydWrites func(), ann, ben *novelLaptop) {
			monday := s.backUp()
			s.cut(ann, ben)
			s.backUp()
			s.cut(ann, ben)
			work()
			s.restore(monday)
			cydWrites()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ben := s.join("ben")
			work := func() {
				ben.remove("\nOne apple.")
				ben.mark("plums", bold)
				ben.typeAfter("Five", " sour")
				ben.sync()
				ann.sync()
				ann.goOffline()
				ben.goOffline()
			}
			cydWrites := func() {
				cyd := s.join("cyd")
				cyd.remove("\nSeven nuts.")
				cyd.sync()
				cyd.goOffline()
			}
			lose(s, work, cydWrites, ann, ben)
			ann.sync()

			s.expectText(paragraphsWith("\nOne apple.", "", "Five", "Five sour", "\nSeven nuts.", ""))
			if got := markedText(s.read(), bold); got != "plums" {
				t.Errorf("%q is bold", got)
			}
		})
	}
}

// One restore of the newest backup. Cat, who may only comment, returns a moment before Ann, who has the lost text.
func TestACommenterThatReturnsFirstKeepsItsComments(t *testing.T) {
	saved := delta.Attribute{Type: "comment", Name: "saved", Value: "true"}
	unsent := delta.Attribute{Type: "comment", Name: "unsent", Value: "true"}
	for _, catFirst := range []bool{false, true} { // the first is a control, which passes
		t.Run(fmt.Sprint("the commenter first: ", catFirst), func(t *testing.T) {
			s, ann := writtenNovel(t)
			cat := s.open(t.TempDir(), client.Options{Token: s.token("cat", auth.Comment)})
			cat.sync()
			monday := s.backUp()
			ann.typeAfter("Seven nuts.", "\nEight quinces, written on Tuesday.")
			ann.sync()
			ann.goOffline()
			cat.sync()
			cat.mark("quinces", saved)
			cat.sync()
			cat.goOffline()
			cat.mark("Tuesday", unsent)

			s.restore(monday)
			if catFirst {
				cat.visit()
			}
			ann.sync()
			cat.visit()
			s.endRecovery()
			cat.sync()

			doc := s.read()
			if a, b := markedText(doc, saved), markedText(doc, unsent); a != "quinces" || b != "Tuesday" {
				t.Errorf("the saved comment is on %q, and the acknowledged one on %q; the novel is %v", a, b, doc)
			}
		})
	}
}

// One restore of the newest backup, and every laptop is back during the recovery. Rae only read before, so she held no
// pin. She has been made a writer since.
func TestAFormerReaderDoesNotKeepTheFurthestStateOut(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	s.cut(ann)
	rae := s.open(t.TempDir(), client.Options{Token: s.token("rae", auth.Read), ReadOnly: func(string) bool { return true }})
	rae.sync()
	check(t, rae.laptop.Close())
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	ann.sync()
	s.cut(ann)
	s.cut(ann)
	ann.goOffline()

	s.restore(monday)
	rae = s.open(rae.dir, client.Options{Token: s.token("rae", auth.Write)})
	rae.visit()
	cyd := s.join("cyd")
	cyd.typeAfter("Seven", " salted")
	cyd.sync()
	ann.sync()

	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "Seven", "Seven salted"))
	if why := ann.told(client.FellBack); len(why) > 0 {
		t.Errorf("Ann fell back: %q", why)
	}
}

// The novel is made after the backup, and deleted before the disaster. The operator follows step 4 of "Restoring", and
// repeats the deletion, before Ann's laptop is back.
func TestADeletionThatIsRepeatedAfterARestoreHolds(t *testing.T) {
	s := startNovelSite(t)
	monday := s.backUp()
	ann := s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	ann.goOffline()

	s.restore(monday)
	request := apitest.Must(http.NewRequestWithContext(s.Ctx, "DELETE", s.URLs[0]+"/v1/manuscripts/novel", nil))
	request.Header.Set("Authorization", "Bearer "+s.Admin)
	answer := apitest.Must(http.DefaultClient.Do(request))
	answer.Body.Close()

	ann.laptop.SetOffline(false)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && !ann.Status().Settled; {
		time.Sleep(10 * time.Millisecond)
	}
	if ann.Status().Settled {
		t.Errorf("the deletion was answered with %q, and the novel is back: %q", answer.Status, s.read().Text())
	}
}

// Cat has read a paragraph that the service lacks, but her comment is on words that it has.
func TestACommenterWaitsOnlyForWordsThatHerCommentsAreOn(t *testing.T) {
	comment := delta.Attribute{Type: "comment", Name: "c", Value: "true"}
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Seven nuts.", "\nEight quinces.")
	ann.sync()
	ann.goOffline()
	cat := s.open(t.TempDir(), client.Options{Token: s.token("cat", auth.Comment)})
	cat.sync()
	cat.goOffline()
	cat.mark("plums", comment)

	s.restore(monday)
	cat.sync()
	if got := markedText(s.read(), comment); got != "plums" {
		t.Errorf("the comment is on %q", got)
	}
	ann.sync()
	if doc := s.read(); markedText(doc, comment) != "plums" || !strings.Contains(doc.Text(), "quinces") {
		t.Errorf("once Ann is back the novel is %v", doc)
	}
}

// Once the next backup has overtaken a leaver's cut, nothing keeps it.
func TestALeaversCutIsKeptUntilTheNextBackup(t *testing.T) {
	s, ann := writtenNovel(t)
	s.backUp()
	s.cut(ann)
	check(t, s.join("ben").Leave(s.Ctx))
	kept := func() bool {
		return strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/novel", ""), "backup/leavers")
	}
	if !kept() {
		t.Error("Ben's cut is not kept")
	}
	s.backUp()
	if kept() {
		t.Error("Ben's cut is still kept")
	}
}

// Nobody who returns has seen Ben leave.
func TestARestoreBringsBackNoPinOfALaptopThatHasLeft(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	monday := s.backUp()
	ann.goOffline()
	check(t, ben.Leave(s.Ctx))
	check(t, ben.laptop.Close())

	s.restore(monday)
	ann.sync()
	s.endRecovery()
	hasPin := func() bool { return strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/novel", ""), `"ben`) }
	if !hasPin() {
		t.Fatal("the backup lacks Ben's pin")
	}
	laptop := apitest.Must(client.Open(ben.dir, client.Options{Servers: s.URLs, Token: s.Token("ben", map[string]auth.Level{"other": auth.Read})}))
	defer laptop.Close()
	s.Eventually("Ben's pin is released, though he has no access any more", func() bool { return !hasPin() })
}

func TestALaptopKeepsNoNameOfWhatItHasLeft(t *testing.T) {
	_, ann := writtenNovel(t)
	check(t, ann.Leave(ann.site.Ctx))
	check(t, ann.laptop.Close())
	ann.site.Eventually("the note of her leaving is sealed", func() bool {
		laptop := apitest.Must(client.Open(ann.dir, client.Options{Servers: ann.site.URLs, Token: ann.site.Admin}))
		time.Sleep(200 * time.Millisecond)
		check(t, laptop.Close())
		return !bytes.Contains(apitest.Must(os.ReadFile(filepath.Join(ann.dir, "stet.db"))), []byte("novel"))
	})
}

// Laptops that stopped at different points of the lost log all return at once, after the recovery.
func TestLateLaptopsThatReturnTogetherMergeEachChangeOnce(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	monday := s.backUp()
	var laptops []*novelLaptop
	for i := range 8 {
		ann.typeAfter("Two", fmt.Sprint(" draft", i))
		ann.typeAfter("Six dates.", fmt.Sprint("\nNew paragraph ", i))
		ann.sync()
		l := s.join(fmt.Sprint("editor", i))
		l.goOffline()
		laptops = append(laptops, l)
	}
	want := ann.Text()
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	for _, l := range laptops {
		l.laptop.SetOffline(false)
	}
	for _, l := range laptops {
		l.sync()
	}
	s.expectText(want)
}

// Ann and Ben have both rewritten a paragraph, so the service's merge marks hers. She has gone on with it offline.
func TestUnsentEditsGoIntoAParagraphThatAMergeHasMarked(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Three", " LIBELLOUS")
	ann.sync()
	ann.goOffline()
	ann.remove(" LIBELLOUS")
	ann.typeAfter("Three", " ripe")
	s.restore(monday)
	s.endRecovery()
	ben := s.join("ben")
	ben.typeAfter("Three", " sour")
	ben.sync()
	ann.sync()
	s.expectText(paragraphsWith("Three plums.", "Three sour plums.\nThree ripe plums."))
}

// Cat has read the lost log, and so goes on under a new key. Ann's state then brings the old key's pin back once more.
func TestACommenterLeavesNoPinUnderHerOldKey(t *testing.T) {
	s, ann := writtenNovel(t)
	cat := s.open(t.TempDir(), client.Options{Token: s.token("cat", auth.Comment)})
	cat.sync()
	monday := s.backUp()
	remark := delta.Attribute{Type: "comment", Name: "remark", Value: "true"}
	cat.mark("pears", remark)
	cat.sync()
	cat.goOffline()
	ann.typeAfter("Six", " sour")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	cat.sync()
	ann.sync()
	s.endRecovery()
	cat.sync()
	s.Eventually("Ann and Cat hold one pin each", func() bool {
		pins := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/novel", "")).Pins
		return len(slices.DeleteFunc(pins, func(p api.Pin) bool { return strings.HasPrefix(p.Name, "backup") })) == 2
	})
	s.expectText(paragraphsWith("Six", "Six sour"))
	if on := markedText(s.read(), remark); on != "pears" || len(ann.told(client.FellBack)) > 0 {
		t.Errorf("the comment is on %q, and Ann was told %q", on, ann.told(client.FellBack))
	}
}
