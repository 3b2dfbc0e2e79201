package threads

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// In these tests a signature is a name and a checksum. Those of package api use real ones.
func person(name string) Person {
	return Person{Name: name, Sign: func(message string) string { return fmt.Sprint(name, ":", crc32.ChecksumIEEE([]byte(message))) }}
}

func readBy(reader, text string) *Notes {
	notes := Notes{Name: "novel/comments", Vouch: func(message, signature string) *Signer {
		if name, _, _ := strings.Cut(signature, ":"); person(name).Sign(message) == signature {
			return &Signer{name, name, name == reader}
		}
		return nil
	}}
	return notes.Read(text)
}

func act(text, who string, a Action) (string, error) {
	a.Time = time.Unix(1e9, 0)
	plan, err := readBy(who, text).Plan(a, person(who))
	return delta.Compose(new(delta.Builder).Insert(text, nil).Delta(), plan.Patch).Text(), err
}

func said(text string) (all []string) {
	for _, thread := range readBy("", text).Threads(nil) {
		for _, r := range thread.Remarks {
			all = append(all, r.Author+": "+r.Text)
		}
	}
	return all
}

func TestOnlyWhatSomebodyHasSignedHasTheirName(t *testing.T) {
	anns, _ := act("", "ann", Action{Kind: Start, Thread: "t", Text: "Yes", Quote: "words"})
	reworded, _ := act(anns, "ann", Action{Kind: Reword, Thread: "t", Remark: "t", Text: "No"})
	posing := person("bo")
	posing.Name = "ann"
	plan, _ := readBy("bo", "").Plan(Action{Kind: Start, Thread: "t", Text: "No"}, posing)
	for text, want := range map[string][]string{
		anns + anns: {"ann: Yes"},
		strings.TrimSpace(anns) + plan.Patch.Text():            {"ann: Yes", "(unverified) ann: No"},
		strings.Replace(anns, "Yes", "No", 1) + anns:           {"(unverified) ann: No", "ann: Yes"},
		strings.Replace(anns, "}", `,"TEXT":"No"}`, 1):         {"ann: Yes"},
		strings.Replace(anns, "}", `,"text":"No"}`, 1):         {"(unverified) ann: No"},
		strings.Replace(anns, `"thread":"t`, `"thread":"u`, 1): {"(unverified) ann: Yes"},
		reworded + anns: {"ann: No", "(unverified) ann: Yes"},
	} {
		if got := said(text); !slices.Equal(got, want) {
			t.Errorf("%sreads as %q", text, got)
		}
	}
}

func TestALineWithAnothersIdGivesAndTakesNoRight(t *testing.T) {
	anns, _ := act("", "ann", Action{Kind: Start, Thread: "t", Text: "Hers", Quote: "words"})
	bos, _ := act("", "bo", Action{Kind: Start, Thread: "t", Text: "His"})
	if _, err := act(bos+anns, "bo", Action{Kind: Delete, Thread: "t"}); !errors.Is(err, ErrNotOwn) {
		t.Errorf("deleting her thread: %v", err)
	}
	text, err := act(bos+anns, "ann", Action{Kind: Reword, Thread: "t", Remark: "t", Text: "Mine"})
	if got := said(text); err != nil || !slices.Equal(got, []string{"bo: His", "ann: Mine"}) {
		t.Errorf("after she rewords hers: %q, %v", got, err)
	}
}

// Whatever the comments hold, they can be listed. And any remark can be added to them, read back, and deleted again.
func FuzzNotes(f *testing.F) {
	f.Add(`{"thread":"a","id":1,"at":1e300,"by":"x","text":"y"}{"thread":"a","at":-1e300,"text":"z"}`, "}{\"thread\":\n<b>\u2028😀")
	f.Add("{\"thread\":7}\n[]\nnull\n{", "\\\x00.")
	f.Fuzz(func(t *testing.T, before, remark string) {
		start := Action{Kind: Start, Thread: NewID(), Text: remark, Quote: before}
		if !utf8.ValidString(before) || start.Check() != nil {
			return
		}
		if _, err := json.Marshal(readBy("", before).Threads(nil)); err != nil {
			t.Fatal(err)
		}
		text, err := act(before, "ann", start)
		if got := said(text); err != nil || !slices.Equal(got, append(said(before), "ann: "+remark)) {
			t.Fatalf("%q, %v", got, err)
		}
		text, err = act(text, "ann", Action{Kind: Delete, Thread: start.Thread})
		if err != nil || strings.TrimSuffix(text, "\n") != strings.TrimSuffix(before, "\n") {
			t.Fatalf("%q, %v", text, err)
		}
	})
}

func TestAFilesRemarksBecomeTheImportersOwnOnce(t *testing.T) {
	file := Action{Kind: Reply, Thread: "t", Remark: "1", Text: "Why?"}.Unsigned("ann") + Action{Kind: Resolve, Thread: "t"}.Unsigned("ann")
	first, settled := readBy("bo", "").AsOwn(file, person("bo"), time.Unix(1, 0))
	again, _ := readBy("bo", first).AsOwn(file, person("bo"), time.Unix(2, 0))
	afterARestore, _ := readBy("bo", "").AsOwn(file, person("bo"), time.Unix(3, 0))
	if got := said(afterARestore + first); !settled || again != "" || !slices.Equal(got, []string{"bo: Why?"}) {
		t.Errorf("%q, %t, %q", got, settled, again)
	}
}
