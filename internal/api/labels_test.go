package api_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/convert"
)

// typeInEveryBlock has a laptop add a letter of its own to each block, after its first.
func typeInEveryBlock(m *client.Manuscript) {
	lines := strings.Split(m.Text(), "\n")
	at, letter := m.Len(), 'a'+len(slices.DeleteFunc(slices.Clone(lines), func(s string) bool { return s == "" }))
	for _, line := range slices.Backward(lines) {
		if line != "" {
			letter--
			m.Insert(at-len(line)+1, "+"+string(rune(letter)))
		}
		at -= len(line) + 1
	}
}

func blockTexts(m *client.Manuscript) string {
	var all []string
	for n := range blocks.Read(m.Delta()).All() {
		if n.Type == "paragraph" || n.Type == "heading" {
			all = append(all, n.PlainText())
		}
	}
	return strings.Join(all, " ")
}

// reordered exchanges two of the matches of a pattern.
func reordered(file, pattern string, i, j int) string {
	all := regexp.MustCompile(pattern).FindAllStringIndex(file, -1)
	a, b := all[i], all[j]
	return file[:a[0]] + file[b[0]:b[1]] + file[a[1]:b[0]] + file[a[0]:a[1]] + file[b[1]:]
}

func TestOfflineEditsFollowTheirBlocksThroughTwoImportsOfOneFile(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", "<h1>One</h1><p>Yes<p>Yes<p>Yes<h1>Two</h1><table><tr><td>No 1<td>due<tr><td>No 2<td>paid</table><p>End")
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	l.SetOffline(true)
	typeInEveryBlock(m)

	// The rows change places and numbers, and the first twin goes after the second heading.
	file := s.Do(200, s.Admin, "GET", content+"html&with_version=true", "")
	file = strings.NewReplacer(" 1<", " 2<", " 2<", " 1<").Replace(reordered(file, `(?s)<tr>.*?</tr>`, 0, 1))
	twin := regexp.MustCompile(`<p [^>]*>Yes</p>`)
	first := twin.FindString(file)
	file = strings.Replace(strings.Replace(file, first, "", 1), "<table>", first+"<table>", 1)
	result := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"html&with_version=true", file))

	// The file stands for a new version now, and its labels still say which twin is which.
	file = string(apitest.Must(convert.HTML.Restamp([]byte(file), result.Version, "")))
	file = strings.Replace(file, twin.FindString(file), "", 1)
	file = reordered(file, `<h1.*</h1>`, 0, 1)
	second := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"html", file))
	if lost := slices.Concat(result.Lost, second.Lost); len(lost) > 0 {
		t.Errorf("it lists %q", lost)
	}
	l.SetOffline(false)
	// What was typed in the deleted twin stays where that was.
	if got := strings.Replace(blockTexts(s.Synced(l, "book")), "+c", "", 1); got != "T+ewo Y+des O+ane Y+bes N+ho 1 p+iaid N+fo 2 d+gue E+jnd" {
		t.Errorf("it reads %q", got)
	}
}

func TestADoubtIsListedOnlyIfSomebodyMayHaveUnsentEdits(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "Start.\n\nYes.\n\nYes.\n\nYes.\n\nThe end of it all.")
	dropTwin := func() []string {
		file := s.Do(200, s.Admin, "GET", content+"markdown&with_version=true", "")
		return apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"markdown", strings.Replace(file, "Yes.\n\n", "", 1))).Lost
	}
	if lost := dropTwin(); len(lost) > 0 {
		t.Errorf("with no laptop, it lists %q", lost)
	}
	l := s.Laptop(client.Options{})
	s.Synced(l, "book")
	l.SetOffline(true)
	if lost := dropTwin(); len(lost) != 1 || !strings.Contains(lost[0], "which block is which") {
		t.Errorf("with one away, it lists %q", lost)
	}
}
