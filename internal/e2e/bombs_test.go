package e2e

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/text"
)

var everyFormat = []string{"markdown", "html", "docx", "prosemirror", "delta"}

type bomb struct{ format, body string }

func handMadeBombs() []bomb {
	repeat, long := strings.Repeat, strings.Repeat("a", 16_000)
	word := func(relations, body string) bomb { return bomb{"docx", string(hostileWordFile(relations, body))} }
	return []bomb{
		{"markdown", repeat("[^a]:", 3_000_000)},
		{"markdown", repeat("_a* ", 3_000_000)},
		{"markdown", repeat("a\n\n", 5_000_000)},
		{"markdown", repeat("[^a]: x\n\n[^a]\n\n", 900_000)},
		{"html", repeat("<div>", 3_000_000)},
		{"html", repeat("<p><b><i><u>", 1_000_000) + "x"},
		{"html", "<table>" + repeat(`<tr><td colspan=1000 rowspan=1000>x`, 400_000)},
		{"html", `<a href="https://example.org/` + long + `">` + repeat("<br>", 3_000_000)},
		word(`<Relationship Id="l" Type="x/hyperlink" TargetMode="External" Target="https://example.org/`+repeat(long, 60)+`"/>`,
			`<p>`+repeat(`<hyperlink id="l" anchor="a"><r><t>x</t></r></hyperlink>`, 30_000)+`</p>`),
		word("", repeat("<p/>", 15_000_000)),
		word("", repeat("<tbl><tr><tc>", 1_000_000)),
		{"prosemirror", `{"type":"doc","content":[` + repeat(`{},`, 5_000_000) + `{}]}`},
		{"prosemirror", repeat(`{"type":"doc","content":[`, 500_000)},
		{"delta", `[{"insert":"` + repeat(`\n`, 30_000) + `","attributes":{"block.x":"` + repeat(long, 60) + `"}}]`},
		{"delta", `[{"insert":"` + repeat(`\n`, 15_000) + `","attributes":{"block.x":"json:[` + repeat("{},", 5000) + `{}]"}}]`},
	}
}

// randomBomb repeats a few of a format's pieces very often, which is how each known bomb is made.
func randomBomb(r *rand.Rand, format string) bomb {
	pieces := map[string][]string{
		"markdown":    {">", "- ", "[^a]", "[^a]:", "[", "](", "*", "_", "`", "|", "\n", "\n\n", "<b>", "&a", "![", "x", "  "},
		"html":        {"<b>", "<p>", "<a href=x>", "<table>", "<td>", "<li>", "<ul>", "</p>", "<svg>", "<select>", "<body a>", "<pre>", "\n", "x"},
		"docx":        {"<p/>", "<p><r><t>x</t><br/></r></p>", "<tbl><tr><tc><p/></tc></tr></tbl>", `<p><ins author="a"><r><tab/></r></ins></p>`, "<sdt>"},
		"prosemirror": {`{"type":"table"},`, `{"type":"listItem"},`, `{"type":"text","text":"x","marks":[{"type":"bold"}]},`, `{"type":"footnote"},`},
		"delta":       {`{"insert":"\n"},`, `{"insert":"\n\n\n\n","attributes":{"in":"table:a/tableRow:b"}},`, `{"insert":"x","attributes":{"bold":true}},`},
	}[format]
	var body strings.Builder
	for range 1 + r.IntN(3) {
		unit := ""
		for range 1 + r.IntN(3) {
			unit += pieces[r.IntN(len(pieces))]
		}
		body.WriteString(strings.Repeat(unit, (1+r.IntN(4<<20))/len(unit)))
	}
	switch format {
	case "docx":
		return bomb{format, string(hostileWordFile("", body.String()))}
	case "prosemirror":
		return bomb{format, `{"type":"doc","content":[` + body.String() + `{"type":"paragraph"}]}`}
	case "delta":
		return bomb{format, `[` + body.String() + `{"insert":"x"}]`}
	}
	return bomb{format, body.String()}
}

// bystander has another subject export a book again and again, until the function that it returns is called.
func bystander(t *testing.T, s *service) (stop func()) {
	token := mintEarlier(filepath.Join(s.node.Dir, "secret"), "ann", map[string]auth.Level{"novel": auth.Write})
	expectStatus(t, 200, s.node, token, "PUT", "manuscripts/novel/content", "A novel.")
	done := make(chan struct{})
	var exporting sync.WaitGroup
	exporting.Go(func() {
		for {
			if status, answer, err := callWithin(time.Minute, s.node, token, "GET", "manuscripts/novel/content", nil); status != 200 {
				t.Errorf("somebody else's export gets %d: %s %v", status, answer, err)
			}
			select {
			case <-done:
				return
			case <-time.After(500 * time.Millisecond):
			}
		}
	})
	return func() { close(done); exporting.Wait() }
}

// serveWithin2GB starts a stet serve that is told that it has 2 GB. The test fails if it and its children ever hold more together.
func serveWithin2GB(t *testing.T, env ...string) *service {
	const limit = 2_000_000_000
	s := serveSmall(t)
	rig.Kill(s.node)
	s.node.Env = append(append(s.node.Env, env...), fmt.Sprint("GOMEMLIMIT=", limit))
	s.start()
	var peak int64
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			peak = max(peak, s.node.MemoryWithChildren())
		}
	})
	t.Cleanup(func() {
		sampling.Wait()
		alone, _ := s.node.PeakMemory()
		t.Logf("the server has held at most %d MB, and with its children %d", alone/1e6, peak/1e6)
		if peak > limit {
			t.Error("that is too much")
		}
	})
	return s
}

// Two people send each bomb at once, which is as many as a server converts.
func TestBombsAreAnsweredWhileOthersAreServed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := serveWithin2GB(t)
	defer bystander(t, s)()
	mallory := writerLaptop(s, "bomb*")
	eve := mintEarlier(filepath.Join(s.node.Dir, "secret"), "eve", map[string]auth.Level{"bomb*": auth.Write})
	tryAs := func(token, what, method, path string, body []byte) {
		began := time.Now()
		status, answer, err := callWithin(3*time.Minute, s.node, token, method, path, body)
		var why struct{ Error string }
		if status != 200 && (status/100 != 4 || json.Unmarshal([]byte(answer), &why) != nil || why.Error == "") {
			t.Errorf("%s: %d %s %v", what, status, answer, err)
		}
		t.Logf("%s: %d after %v: %.120s", what, status, time.Since(began).Round(time.Second), why.Error)
	}
	try := func(what, method, path string, body []byte) {
		var both sync.WaitGroup
		both.Go(func() { tryAs(mallory, what, method, path, body) })
		both.Go(func() { tryAs(eve, what, method, path, body) })
		both.Wait()
	}

	bombs, r := handMadeBombs(), rand.New(rand.NewPCG(1, 2))
	for i := range 2 * len(everyFormat) {
		bombs = append(bombs, randomBomb(r, everyFormat[i%len(everyFormat)]))
	}
	for i, b := range bombs {
		try(fmt.Sprint("import ", i, " as ", b.format), "PUT", fmt.Sprintf("manuscripts/bomb%d/content?format=%s", i, b.format), []byte(b.body))
	}

	objects := delta.Attribute{Type: "block.x", Value: delta.Quote("json:[" + strings.Repeat("{},", 5000) + "{}]")}
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: mallory, Types: text.Types{"block.x": {}}}))
	defer laptop.Close()
	for name, op := range map[string]delta.Op{
		"bomb-of-objects": {Insert: strings.Repeat("\n", 15_000), Attributes: delta.Attributes{objects}},
		"bomb-of-blocks":  {Insert: strings.Repeat("\n", 2_000_000)},
	} {
		m := must(laptop.Manuscript(name))
		check(t, m.WaitSynced(patient(t)), m.Edit(delta.Delta{op}), m.WaitSaved(patient(t)))
		for _, format := range everyFormat {
			try(name+" as "+format, "GET", "manuscripts/"+name+"/content?format="+format, nil)
		}
	}
	stillRuns(t, s, "a bomb")
}

// On a small machine, large conversions take turns, and an import waits before each of its steps. Mallory's one conversion is
// paused, in place of several slow ones.
func TestAnImportOutlastsAnotherSubjectsSlowConversionsOnASmallServer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := serveWithin2GB(t)
	mallory := writerLaptop(s, "bomb*")
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: mallory}))
	defer laptop.Close()
	m := must(laptop.Manuscript("bomb"))
	check(t, m.WaitSynced(patient(t)), m.Insert(0, strings.Repeat("\n", 2_000_000)), m.WaitSaved(patient(t)))

	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { callWithin(patience, s.node, mallory, "GET", "manuscripts/bomb/content?format=docx", nil) })
	converter := 0
	for ctx := patient(t); converter == 0; time.Sleep(10 * time.Millisecond) {
		check(t, ctx.Err())
		for pid, memory := range s.node.Children() {
			if memory > 100<<20 {
				converter = pid
			}
		}
	}
	check(t, syscall.Kill(converter, syscall.SIGSTOP))
	sending.Go(func() {
		time.Sleep(125 * time.Second)
		syscall.Kill(converter, syscall.SIGKILL)
	})
	novel := []byte(strings.Repeat("A novel.\n\n", 20_000))
	if status, answer, err := callWithin(2*patience, s.node, s.token, "PUT", "manuscripts/novel/content", novel); status != 200 {
		t.Errorf("the import gets %d: %s %v", status, answer, err)
	}
}

// Images are the one thing that lets a file exceed 16 MiB, in either direction.
func TestFilesFullOfImagesAreAnsweredOnASmallServer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := serveWithin2GB(t)
	defer bystander(t, s)()
	noise := rand.NewChaCha8([32]byte{})
	imageOf := func(size int) []byte {
		image := make([]byte, size)
		noise.Read(image)
		copy(image, "GIF89a")
		return image
	}
	twice := func(want int, method, path string, body []byte) {
		var both sync.WaitGroup
		for _, subject := range []string{"mallory", "eve"} {
			token := mintEarlier(filepath.Join(s.node.Dir, "secret"), subject, map[string]auth.Level{"album*": auth.Write})
			both.Go(func() {
				status, answer, err := callWithin(3*time.Minute, s.node, token, method, path, body)
				if status != want {
					t.Errorf("%s %s: %d %s %v", method, path, status, answer, err)
				}
				t.Logf("%s %s: %d %.100q", method, path, status, answer)
			})
		}
		both.Wait()
	}

	var page strings.Builder
	for range 18 {
		fmt.Fprintf(&page, `<p><img src="data:image/gif;base64,%s"></p>`, base64.StdEncoding.EncodeToString(imageOf(5<<20)))
	}
	twice(200, "PUT", "manuscripts/album1/content?format=html", []byte(page.String()))
	twice(413, "PUT", "manuscripts/album2/content?format=html", []byte(strings.Repeat("<p>x", 30<<20)))
	twice(400, "PUT", "manuscripts/album3/content?format=docx", imageOf(120<<20))

	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: s.token}))
	defer laptop.Close()
	m := must(laptop.Manuscript("album"))
	for range 55 {
		marks := delta.Attributes{{Type: "atom", Value: `"image"`}, {Type: "atom.src", Value: delta.Quote(must(m.AddImage(imageOf(5 << 20))))}}
		check(t, m.Edit(delta.Delta{{Insert: blocks.Placeholder, Attributes: marks}}), m.WaitSaved(patient(t)))
	}
	twice(200, "GET", "manuscripts/album/content?format=html", nil)
	twice(200, "GET", "manuscripts/album/content?format=docx", nil)
	stillRuns(t, s, "a file full of images")
}

// A manuscript may have nearly 64 MiB of text, which an export copies several times.
func TestTheLongestTextIsAnsweredOnASmallServer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	exportTheLongestText(t, serveWithin2GB(t))
}

// A collector that is short of processor time lets the heap reach its limit, as this one does.
func TestTheLongestTextIsAnsweredThoughTheCollectorLags(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	knownbug.Sometimes(t, "KN124", "the server has held at most 0 MB") // which is said of a dead one
	exportTheLongestText(t, serveWithin2GB(t, "GOGC=off"))
}

func exportTheLongestText(t *testing.T, s *service) {
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: s.token}))
	defer laptop.Close()
	m := must(laptop.Manuscript("bomb"))
	check(t, m.WaitSynced(patient(t)), m.Insert(0, strings.Repeat(`"`, 60_000_000)), m.WaitSaved(patient(t)))
	for _, format := range []string{"delta", "html"} {
		var both sync.WaitGroup
		for _, subject := range []string{"mallory", "eve"} {
			token := mintEarlier(filepath.Join(s.node.Dir, "secret"), subject, map[string]auth.Level{"bomb": auth.Read})
			both.Go(func() {
				status, answer, err := callWithin(3*time.Minute, s.node, token, "GET", "manuscripts/bomb/content?format="+format, nil)
				if t.Logf("%s: %d %.100q", format, status, answer); status != 200 && status != 409 && status != 503 {
					t.Error(err)
				}
			})
		}
		both.Wait()
	}
	stillRuns(t, s, "a long text")
}

func TestAFullSizeBookGoesThroughEveryFormatOnASmallServer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := serveWithin2GB(t)
	bold, italic := delta.Attribute{Type: "bold", Value: "true"}, delta.Attribute{Type: "italic", Value: "true"}
	var book delta.Builder // 600,000 characters under 250,000 marks
	for i := range 50_000 {
		if i%40 == 0 {
			book.Insert(fmt.Sprint("\nPart ", i, ": "), nil)
		}
		book.Insert("One", delta.Attributes{bold, italic}).Insert(" a ", delta.Attributes{{Type: "underline", Value: "true"}})
		book.Insert("two", delta.Attributes{bold, italic}).Insert(" b,", nil)
	}
	importAs := func(format, file string) string { // the server has limits on time of its own
		status, answer, err := callWithin(patience, s.node, s.token, "PUT", "manuscripts/book/content?format="+format, []byte(file))
		if status != 200 {
			t.Fatalf("%s: %d %s %v", format, status, answer, err)
		}
		return answer
	}
	importAs("delta", book.Delta().String())
	for _, format := range everyFormat {
		began := time.Now()
		request := must(http.NewRequest("GET", "http://"+s.node.HTTP+"/v1/manuscripts/book/content?format="+format, nil))
		request.Header.Set("Authorization", "Bearer "+s.token)
		response := must(http.DefaultClient.Do(request))
		file := string(must(io.ReadAll(response.Body)))
		if response.Body.Close(); response.StatusCode != 200 {
			t.Fatalf("%s: %s", format, file)
		}
		if answer := importAs(format, file); !strings.Contains(answer, `"inserted":0,"deleted":0`) {
			t.Errorf("%s: %s", format, answer)
		}
		t.Logf("%s: %d bytes, out and in again in %v", format, len(file), time.Since(began).Round(time.Second))
	}
}

// Half of this book's 250,000 marks are links and comments, which take far more memory than bold does. As a Delta or for
// ProseMirror it is over 16 MiB, which no import may be.
func TestABookFullOfLinksAndCommentsIsEditedAsAFileOnASmallServer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := serveWithin2GB(t)
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: s.token}))
	defer laptop.Close()
	m := must(laptop.Manuscript("book"))
	check(t, m.WaitSynced(patient(t)), m.Edit(book.NewMarked(rand.New(rand.NewPCG(1, 1)), 1).Delta()), m.WaitSaved(patient(t)))
	for _, format := range []string{"markdown", "html", "docx"} {
		began, path := time.Now(), "manuscripts/book/content?with_version=true&format="+format
		request := must(http.NewRequest("GET", "http://"+s.node.HTTP+"/v1/"+path, nil))
		request.Header.Set("Authorization", "Bearer "+s.token)
		response := must(http.DefaultClient.Do(request))
		file := must(io.ReadAll(response.Body))
		if response.Body.Close(); response.StatusCode != 200 {
			t.Fatalf("%s: %s", format, file)
		}
		check(t, m.Insert(1000, "QQ"), m.WaitSaved(patient(t))) // so that the file is merged
		if format != "docx" {
			file = append(file, "\n\nThe end.\n"...)
		}
		status, answer, err := callWithin(2*patience, s.node, s.token, "PUT", path, file)
		if status != 200 || !strings.Contains(answer, `"merged":true`) || !strings.Contains(answer, `"deleted":0,`) {
			t.Errorf("%s: %d %s %v", format, status, answer, err)
		}
		t.Logf("%s: %d bytes, out and in again in %v", format, len(file), time.Since(began).Round(time.Second))
	}
}

func TestAReaderACommenterAndAStrangerCannotHoldEveryPlace(t *testing.T) {
	t.Parallel()
	s := serveSmall(t, "--limit-connections", "100", "--limit-anonymous", "50")
	mint := func(subject string, level auth.Level) string {
		return mintEarlier(filepath.Join(s.node.Dir, "secret"), subject, map[string]auth.Level{"long*": level})
	}
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/long/content?format=delta", `[{"insert":"`+strings.Repeat("All work and no play. ", 100_000)+`"}]`)
	reader, commenter := mint("reader", auth.Read), mint("commenter", auth.Comment)
	for _, token := range []string{reader, commenter, shareLink(s, reader, "long", "read"), shareLink(s, commenter, "long", "comment"), "none"} {
		for range 30 {
			for request, promised := range map[string]int{
				"GET /v1/manuscripts/long/content":                                      0, // and it is never read
				"PUT /v1/manuscripts/long%2Fcomments/content":                           1000,
				"PUT /v1/manuscripts/long%2Fcomments/images/" + strings.Repeat("a", 64): 1000,
				"POST /v1/certificates":                                                 1000,
			} {
				conn := must(net.Dial("tcp", s.node.HTTP))
				defer conn.Close()
				fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: stet\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", request, token, promised)
			}
		}
	}
	time.Sleep(2 * time.Second)

	bystander(t, s)()
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: mint("ben", auth.Write)}))
	defer laptop.Close()
	m := must(laptop.Manuscript("longer"))
	check(t, m.Insert(0, "Saved."), m.WaitSaved(patient(t)))
	s.operate("revoke", "--subject", "reader")
}

// A manuscript may be tens of millions of characters long, and a laptop may put any marks on it.
func TestTheVersionsOfAHugeTextDoNotKillTheServer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const length = 24_000_000
	verdict := delta.Op{Insert: "x", Attributes: delta.Attributes{{Type: "dropped", Name: "a:b", Value: "true"}}}
	for name, huge := range map[string]delta.Delta{
		"blocks, and a verdict": {{Insert: strings.Repeat("\n", length/2)}, verdict},
		"short words":           {{Insert: strings.Repeat("a,", length/2)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := serveWithin2GB(t)
			mallory := writerLaptop(s, "bomb")
			expectStatus(t, 200, s.node, mallory, "PUT", "manuscripts/bomb/content", "Hello.")
			expectStatus(t, 201, s.node, mallory, "POST", "manuscripts/bomb/versions", `{"name":"before"}`)
			laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: mallory}))
			defer laptop.Close()
			m := must(laptop.Manuscript("bomb"))
			check(t, m.WaitSynced(patient(t)), m.Edit(huge), m.WaitSaved(patient(t)))

			survives := func(method, path, body string) { // a step may take 100 s on a busy server, and a restore has several
				_, _, err := callWithin(patience, s.node, mallory, method, "manuscripts/bomb/"+path, []byte(body))
				stillRuns(t, s, method+" "+path)
				check(t, err)
			}
			survives("GET", "versions/present/content?format=delta", "")
			for _, name := range []string{"first", "second"} {
				check(t, m.Insert(0, name), m.WaitSaved(patient(t)))
				survives("POST", "versions", `{"name":"`+name+`"}`)
			}
			survives("POST", "versions/2/restore", `{"from":0,"to":1}`)
			if status, answer, err := callWithin(patience, s.node, mallory, "POST", "manuscripts/bomb/versions/1/restore", []byte("{}")); status != 200 {
				t.Fatalf("the restore gets %d: %s %v", status, answer, err)
			}
			if got := expectStatus(t, 200, s.node, mallory, "GET", "manuscripts/bomb/content", ""); got != "Hello.\n" {
				t.Errorf("the restored text is %.40q", got)
			}
		})
	}
}
