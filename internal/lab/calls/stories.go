//go:build linux

package calls

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/stetsync/stet/client"
)

// A story is a few steps on a manuscript of its own, whose outcome is known beforehand. It is dropped if a step has no clear answer.
type story struct {
	*trial
	doc string
	m   *client.Manuscript
}

type unclear struct{}

func (s *story) do(method, what, body string, header ...string) answer {
	time.Sleep(rand.N(1500 * time.Millisecond))
	a := s.ask(method, path(s.doc)+what, body, header...)
	if s.note("story-step", s.doc, a); a.unknown() {
		panic(unclear{})
	}
	return a
}

func (s *story) save(errs ...error) {
	if s.m.WaitSaved(timeout(time.Minute)) != nil {
		panic(unclear{})
	}
	for _, err := range errs {
		check(err)
	}
}

func (s *story) text() string {
	pieces, _ := piecesOfJSON(s.do("GET", "/content?format=delta", "").body)
	return textOf(pieces)
}

func (s *story) hasVersion(reason, text string) bool {
	var list versionList
	json.Unmarshal([]byte(s.do("GET", "/versions", "").body), &list)
	for _, v := range list.Versions {
		if pieces, _ := piecesOfJSON(s.do("GET", fmt.Sprint("/versions/", v.ID, "/content?format=delta"), "").body); v.Reason == reason && textOf(pieces) == text {
			return true
		}
	}
	return false
}

const opening = "The first paragraph is here.\nThe second is here too."

// Each story starts with a laptop that has saved the opening, and returns what went wrong.
var stories = map[string]func(s *story) string{
	"a large deletion keeps a version": func(s *story) string {
		if s.save(s.m.Delete(0, len(opening))); !s.hasVersion("deletion", opening) {
			return "there is none"
		}
		return ""
	},
	"an exported file merges, and keeps a version": func(s *story) string {
		file := s.do("GET", "/content?format=delta&with_version=true", "")
		s.save(s.m.Insert(len(opening), " More."))
		a := s.do("PUT", "/content?format=delta", strings.Replace(file.body, "first", "opening", 1), "If-Match", file.etag)
		if got := s.text(); got != strings.Replace(opening, "first", "opening", 1)+" More." {
			return fmt.Sprintf("%d %s; it reads %q", a.Status, a.Note, got)
		} else if !s.hasVersion("import", opening+" More.") {
			return "there is no version from before the import"
		}
		return ""
	},
	"a file that changes the same words is refused": func(s *story) string {
		file := s.do("GET", "/content?format=delta&with_version=true", "")
		s.save(s.m.Delete(4, 5), s.m.Insert(4, "last"))
		a := s.do("PUT", "/content?format=delta", strings.Replace(file.body, "first", "opening", 1), "If-Match", file.etag)
		if got := s.text(); a.Status != 412 || got != strings.Replace(opening, "first", "last", 1) {
			return fmt.Sprintf("%d; it reads %q", a.Status, got)
		}
		return ""
	},
	"an old file does not refill an emptied manuscript": func(s *story) string {
		file := s.do("GET", "/content?format=delta&with_version=true", "")
		s.save(s.m.Delete(0, len(opening)))
		if a := s.do("PUT", "/content?format=delta", file.body, "If-Match", file.etag); s.text() != "" {
			return fmt.Sprint("it got ", a.Status, ", and the text is back")
		}
		return ""
	},
	"a repeated import does not undo a deletion": func(s *story) string {
		file := s.do("GET", "/content?format=delta&with_version=true", "")
		changed := strings.Replace(file.body, "first", "very first", 1)
		s.do("PUT", "/content?format=delta", changed, "If-Match", file.etag)
		if !within(time.Minute, func() bool { return strings.Contains(s.m.Text(), "very") }) {
			return "the laptop never got the import"
		}
		s.save(s.m.Delete(4, 5))
		if a := s.do("PUT", "/content?format=delta", changed, "If-Match", file.etag); s.text() != opening {
			return fmt.Sprint("it got ", a.Status, ", and the word is back")
		}
		return ""
	},
	"restoring a version can be taken back": func(s *story) string {
		var named, restored struct{ ID, Before int }
		json.Unmarshal([]byte(s.do("POST", "/versions", `{"name":"v"}`).body), &named)
		s.save(s.m.Insert(0, "New. "))
		json.Unmarshal([]byte(s.do("POST", fmt.Sprint("/versions/", named.ID, "/restore"), "{}").body), &restored)
		first := s.text()
		if s.do("POST", fmt.Sprint("/versions/", restored.Before, "/restore"), "{}"); first != opening || s.text() != "New. "+opening {
			return fmt.Sprintf("it read %q, and then %q", first, s.text())
		}
		return ""
	},
	"a laptop does not bring a deleted manuscript back": func(s *story) string {
		s.do("DELETE", "", "")
		if a := s.do("GET", "", ""); a.Status != 404 {
			return fmt.Sprint("after its deletion it got ", a.Status)
		}
		s.do("PUT", "/content?format=delta", `[{"insert":"Another book."}]`)
		if !within(2*time.Minute, func() bool { return s.m.Text() != opening }) {
			return fmt.Sprintf("the laptop never got the new one: %+v", s.m.Status())
		}
		if s.save(); s.text() != "Another book." {
			return fmt.Sprintf("it reads %q", s.text())
		}
		return ""
	},
	"an image that a laptop has saved is there": func(s *story) string {
		data, hash := image(s.doc)
		_, err := s.m.AddImage([]byte(data))
		if s.save(err); s.do("GET", "/images/"+hash, "").body != data {
			return "it is not"
		}
		return ""
	},
}

func (s *trial) tell(name string) {
	defer func() {
		if trouble := recover(); trouble != nil && trouble != (unclear{}) {
			panic(trouble)
		}
	}()
	e := event{Kind: "story", Key: name, Doc: fmt.Sprint("story", s.counter.Add(1)), Start: now()}
	dir := must(os.MkdirTemp(s.Dir, "story"))
	defer os.RemoveAll(dir)
	l := must(client.Open(dir, client.Options{Servers: s.addresses(), Token: s.token}))
	defer l.Close()
	st := &story{s, e.Doc, must(l.Manuscript(e.Doc))}
	if st.m.WaitSynced(timeout(time.Minute)) == nil {
		st.save(st.m.Insert(0, opening))
		e.Note = stories[name](st)
		s.write(e)
	}
}
