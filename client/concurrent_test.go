package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/text"
)

// Ann rewrites the whole text again and again, each time from what she has just read, while Ben's words keep arriving.
func TestRewritingTheTextUndoesNoCoEditorsEdit(t *testing.T) {
	for name, addWord := range map[string]func(*novelLaptop, string) error{
		"Update": func(ann *novelLaptop, word string) error {
			return ann.Update(func(current delta.Delta) delta.Delta {
				return delta.Diff(current, delta.Delta{{Insert: current.Text() + word}})
			})
		},
		"EditTree": func(ann *novelLaptop, word string) error {
			return ann.EditTree(func(doc *blocks.Node) error {
				doc.Content[len(doc.Content)-1].Content[0].Text += word
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ben := s.join("ben")
			var anns, bens string
			var typing sync.WaitGroup
			typing.Go(func() {
				for i := range 100 {
					word := fmt.Sprint("b", i, " ")
					if err := ben.Insert(1+len(bens), word); err != nil || ben.WaitSaved(s.Ctx) != nil {
						t.Error("Ben's word is not saved:", err)
					}
					bens += word
				}
			})
			for i := 0; i < 1000 && !strings.Contains(ann.Text(), "b99 "); i++ {
				word := fmt.Sprint(" a", i)
				check(t, addWord(ann, word), ann.WaitAcknowledged(s.Ctx))
				anns += word
			}
			typing.Wait()
			ann.sync()
			s.expectText("\n" + bens + sevenParagraphs[1:] + anns)
		})
	}
}

// This says most under the race detector.
func TestEveryMethodCanBeCalledAtOnce(t *testing.T) {
	s, ann := writtenNovel(t)
	ben, bold := s.join("ben"), delta.Attribute{Type: "bold", Value: "true"}
	src := apitest.Must(ann.AddImage(distinctPicture(1)))
	var callers sync.WaitGroup
	for _, call := range []func(){
		func() { ben.Insert(1, "b") },
		func() { s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "") },
		func() { ann.Insert(1, "a"); ann.Delete(1, 1); ann.Mark(1, 3, bold) },
		func() { ann.Edit(delta.Delta{{Retain: 1}, {Insert: "e"}}); ann.Undo(); ann.Redo() },
		func() { ann.Update(func(delta.Delta) delta.Delta { return nil }) },
		func() { ann.EditTree(func(*blocks.Node) error { return nil }) },
		func() {
			ann.Len()
			ann.Text()
			ann.Delta()
			ann.Marks()
			ann.Tree()
			ann.Status()
			ann.Name()
		},
		func() { c := ann.Cursor(1, text.Left); c.Move(2); c.Pos(); c.Close(); ann.Locate(ann.Anchor(2)) },
		func() { ann.Watch(func(delta.Delta) {})(); ann.Announce([]byte("here")); ann.KeepOffline() },
		func() { ann.AddImage(distinctPicture(2)); ann.Image(s.Ctx, src); ann.FetchImages(s.Ctx) },
		func() { ann.WaitAcknowledged(s.Ctx); ann.WaitSaved(s.Ctx); ann.WaitSynced(s.Ctx) },
		func() { ann.laptop.Manuscripts(); ann.laptop.Copies(); ann.laptop.DeleteCopy(1) },
		func() { ann.laptop.SetOffline(true); ann.laptop.SetOffline(false) },
		func() {
			if m, err := ann.laptop.Manuscript("notes"); err == nil {
				m.Discard()
			}
		},
	} {
		callers.Go(func() {
			for range 10 {
				call()
			}
		})
	}
	callers.Wait()
	ben.sync()
	ann.sync()
	if got := s.read(); !got.Equal(ann.Delta()) || len(ann.told(client.Alarm)) > 0 {
		t.Errorf("Ann reads %v, and the service %v", ann.Delta(), got)
	}
}

func TestTextFromBeforeTheFirstSyncKeepsItsFormatting(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.open(t.TempDir(), client.Options{Token: s.Admin})
	bold, comment := delta.Attribute{Type: "bold", Value: "true"}, delta.Attribute{Type: "comment", Name: "c1", Value: "true"}
	check(t, ben.Insert(0, "\nEight kiwis, and a typo."))
	ben.remove(", and a typo")
	ben.mark("Eight", bold)
	ben.mark("kiwis", comment)
	s.cut(ann)
	s.cut(ann)
	ben.sync()
	s.expectText(sevenParagraphs + "\nEight kiwis.")
	if got := s.read(); !slices.Equal([]string{markedText(got, bold), markedText(got, comment)}, []string{"Eight", "kiwis"}) {
		t.Errorf("the novel reads %v", got)
	}
}
