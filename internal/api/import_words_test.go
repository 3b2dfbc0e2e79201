package api_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
)

func TestAnImportMergesWithAChangeToAnotherWordOfAnUnspacedClause(t *testing.T) {
	for _, c := range []struct {
		text, his, hers, hersNow string
		want                     int
	}{
		{"他在雨中等了很久也没有看见那条小船。", "雨中", "小船", "渡轮", 200},
		{"彼女は古い地図を机の引き出しにそっとしまった。", "古い", "そっと", "急いで", 200},
		{"เขารอเรือกลางสายฝนอยู่นานแต่ไม่มีใครมาเราจึงกลับบ้าน", "สายฝน", "บ้าน", "เมือง", 200},
		{"他在雨中等了很久也没有看见那条小船。", "那条小", "船", "艇", 412},
	} {
		t.Run(c.his, func(t *testing.T) {
			s := startWith(t, c.text)
			file := exportAs(s, "markdown")
			write(s, func(m *client.Manuscript) {
				before, _, _ := strings.Cut(m.Text(), c.his)
				check(t, m.Insert(len([]rune(before+c.his)), "X"))
			})
			status, answer := s.Import(0, "book", "format=markdown", strings.Replace(file, c.hers, c.hersNow, 1), "")
			both := strings.Replace(strings.Replace(c.text, c.his, c.his+"X", 1), c.hers, c.hersNow, 1)
			if got := readBook(s).Text(); status != c.want || status == 200 && got != "\n"+both {
				t.Errorf("it gets %d %s, and reads %q", status, answer, got)
			}
		})
	}
}

func TestAnImportListsAHighlightThatComesWithoutItsThread(t *testing.T) {
	s := startWith(t, "One colour.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/copy", `{"to":"copy"}`)
	s.Do(201, s.Admin, "POST", "manuscripts/book/threads", `{"at":1,"quote":"One","text":"For the UK only"}`)
	commented := s.Do(200, s.Admin, "GET", content+"delta", "")
	lost := func(name, file string) string {
		_, base := s.Export(name)
		status, answer := s.Import(0, name, "format=delta", file, base)
		if status != 200 {
			t.Fatal(status, answer)
		}
		return strings.Join(apitest.JSON[api.Imported](answer).Lost, "")
	}
	if listed := lost("copy", commented); !strings.Contains(listed, "highlights only") {
		t.Errorf("the copy's import lists %q", listed)
	}
	if listed := lost("copy", commented); listed != "" {
		t.Errorf("a bare highlight that was there already lists %q", listed)
	}
	if listed := lost("book", `[{"insert":"\nOne colour."}]`) + lost("book", commented); listed != "" {
		t.Errorf("a highlight whose thread is there lists %q", listed)
	}
	if answer := s.Do(200, s.Admin, "PUT", "manuscripts/new/content?format=delta", commented); strings.Contains(answer, "highlights only") {
		t.Errorf("a new book has all that its file has, but its import answers %s", answer)
	}
}
