package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestACommandThatGotNoAnswerIsNotMadeTwice(t *testing.T) {
	d := newDesk(t)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	mute := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d.Handler(0).ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer mute.Close()
	d.expect("versions save book First", "Version 1")
	d.coEdit("worst", "very ")
	d.expect("versions restore book 1 --server "+mute.URL, "error: 502")
	d.coEdit("worst", "second ")
	d.expect("versions restore book 1", "nothing was changed now")
	d.expect("export book", "the second worst")
	d.expect("versions restore book 1", "7 deleted")

	d.expect("versions save book Second --server "+mute.URL, "error: 502")
	d.coEdit("worst", "third ")
	d.expect("versions save book Second", "Second")
	if list := d.Do(200, d.Admin, "GET", "manuscripts/book/versions", ""); strings.Count(list, "Second") != 1 {
		t.Errorf("the versions are %s", list)
	}
}

func TestAnErasureThatIsNotYetArchivedCanBeMadeAgain(t *testing.T) {
	d := newDesk(t)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete {
			d.Handler(0).ServeHTTP(w, r)
			return
		}
		d.Handler(0).ServeHTTP(httptest.NewRecorder(), r)
		w.Header().Set(apicall.MarkHeader, "2")
		w.WriteHeader(http.StatusServiceUnavailable)
		w.Write([]byte(`{"error":"this has taken effect","code":"not_archived"}`))
	}))
	defer behind.Close()
	for _, name := range []string{"First", "Second"} {
		d.expect("versions save book "+name, name)
		d.expect("versions erase book --all --server "+behind.URL, "error: has taken effect")
		if list := d.Do(200, d.Admin, "GET", "manuscripts/book/versions", ""); strings.Contains(list, name) {
			t.Errorf("the versions are %s", list)
		}
	}
}

func TestAnEmptyChoiceRestoresNothing(t *testing.T) {
	d := newDesk(t)
	d.expect("versions save book First", "Version 1")
	d.coEdit("worst", "very ")
	d.expect("versions restore book 1 --passage=", "error: FROM-TO")
	d.expect("versions restore book 1 --change=", "error: --change")
	d.expect("export book", "very worst")
}

func TestTheExportOfAVersionDoesNotPassForTheFileThatItReplaces(t *testing.T) {
	d := newDesk(t)
	d.expect("versions save book First", "Version 1")
	putFile(t, "f.md", importBook(d.Site)+"\nA new chapter.\n")
	d.expect("import book f.md --force", "inserted")
	d.expect("versions export book 1 f.md", "")
	d.editFile("f.md", "teh", "the")
	d.expect("import book f.md", "error: does not say which version")
}

func TestAServerThatMayIgnoreSuggestGetsNoFile(t *testing.T) {
	d := newDesk(t)
	proxy := httputil.NewSingleHostReverseProxy(apitest.Must(url.Parse(d.URLs[0])))
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Set(apicall.MarkHeader, "1")
		return nil
	}
	older := httptest.NewServer(proxy)
	defer older.Close()
	d.expect("export book f.md", "")
	d.expect("import book f.md --suggest --server "+older.URL, "error: earlier release")
}

func TestDeletingANameThatIsNotThereSaysSo(t *testing.T) {
	restored := new(store.Memory)
	apitest.Must(recovery.Change(t.Context(), restored, func(s *recovery.Setting) { s.ID = 1 }))
	s := apitest.New(t, 1).Start(server.Config{Store: restored, Partitions: 1})
	t.Setenv("STET_SERVER", s.URLs[0])
	t.Setenv("STET_TOKEN", s.Admin)
	desk{Site: s, t: t}.expect("delete Libel", "none was deleted")
}

func TestAFileThatWasTriedOnACopyGoesToItsBookWithItsComments(t *testing.T) {
	d := newDesk(t)
	d.Do(201, d.Admin, "POST", "manuscripts/book/threads", `{"at":1,"quote":"It","text":"What?"}`)
	d.expect("export book f.docx", "")
	file := apitest.Must(convert.Word.Parse(apitest.Must(os.ReadFile("f.docx"))))
	file.Threads[0].Remarks = append(file.Threads[0].Remarks, document.Remark{By: "Cy", Text: "The age.", At: time.Now()})
	file.Text = append(file.Text, delta.Op{Insert: " Truly."})
	putFile(t, "f.docx", string(convert.Word.Render(file)))
	d.expect("copy book trial", "")
	for _, name := range []string{"trial", "book"} {
		d.expect("import "+name+" f.docx", "7 inserted")
		if said := d.Do(200, d.Admin, "GET", "manuscripts/"+name+"/threads", ""); strings.Count(said, "The age.") != 1 {
			t.Errorf("%s has %s", name, said)
		}
	}
}
