package api_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

const copiedImage = "GIF89a\x01\x00\x01\x00\x00\x00\x00;"

var copiedImagePath = "/images/" + strings.TrimPrefix(blocks.ImageSource([]byte(copiedImage)), blocks.ImagePrefix)

// writeOriginal makes a novel with a title, an image and a remark of Bo's.
func writeOriginal(s *apitest.Site) {
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "# One\n\n**Two** ![a]("+blocks.ImageSource([]byte(copiedImage))+")\n\n- three")
	s.Do(204, s.Admin, "PUT", "manuscripts/novel"+copiedImagePath, copiedImage)
	s.Do(204, s.Admin, "PATCH", "manuscripts/novel", `{"title":"Novel","metadata":{"a":"1"}}`)
	s.Do(201, s.Token("bo", grants{"*": auth.Comment}), "POST", novelThreads, `{"id":"t","at":1,"quote":"One","text":"Why <this>?"}`)
}

func threadsOf(s *apitest.Site, name string) string {
	return describeThreads(apitest.JSON[api.Threads](s.Do(200, s.Admin, "GET", "manuscripts/"+name+"/threads", "")).Threads)
}

func expectWholeCopy(t *testing.T, s *apitest.Site, name string) {
	t.Helper()
	laptop := s.Laptop(client.Options{})
	if got, want := s.Synced(laptop, name).Delta(), s.Synced(laptop, "novel").Delta(); !got.Equal(want) {
		t.Errorf("the copy reads %v, not %v", got, want)
	}
	if got, want := threadsOf(s, name), threadsOf(s, "novel"); got != want {
		t.Errorf("its threads are %s, not %s", got, want)
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/"+name+copiedImagePath, ""); got != copiedImage {
		t.Errorf("its image is %q", got)
	}
	expectDetails(t, s, name, "{Novel map[a:1]}")
}

func TestACopyNeedsRightsOnBothNames(t *testing.T) {
	s := start(t, 1)
	writeOriginal(s)
	needed := grants{"novel": auth.Read, "novel/comments": auth.Read, "copy": auth.Write, "copy/comments": auth.Write}
	for _, name := range []string{"novel", "novel/comments", "copy", "copy/comments"} {
		needed[name]--
		s.Do(403, s.Token("cy", needed), "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
		needed[name]++
	}
	for _, to := range []string{"", "novel", "copy/comments", strings.Repeat("x", 199)} {
		s.Do(400, s.Admin, "POST", "manuscripts/novel/copy", marshal(api.Copying{To: to}))
	}
	s.Do(404, s.Admin, "POST", "manuscripts/none/copy", `{"to":"copy"}`)
	s.Do(404, s.Admin, "GET", "manuscripts/copy", "")
	for range 2 {
		if missing, err := s.Laptop(client.Options{Token: s.Token("cy", needed)}).Copy(s.Ctx, "novel", "copy"); err != nil || len(missing) > 0 {
			t.Fatal(missing, err)
		}
		s.Do(409, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
		expectWholeCopy(t, s, "copy")
		s.Do(204, s.Admin, "DELETE", "manuscripts/copy", "")
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel"+copiedImagePath, "")
	if missing := apitest.Must(s.Laptop(client.Options{}).Copy(s.Ctx, "novel", "copy")); len(missing) != 1 {
		t.Errorf("the missing images are %v", missing)
	}
}

func TestACopyVouchesForJustWhatItsOriginalDoes(t *testing.T) {
	s := start(t, 1)
	writeOriginal(s)
	laptop, bo := s.Laptop(client.Options{}), s.Token("bo", grants{"*": auth.Comment})
	s.Do(200, s.Admin, "PUT", "manuscripts/copy/content", "An earlier book.")
	s.Do(201, bo, "POST", "manuscripts/copy/threads", `{"at":1,"quote":"An","text":"Print it."}`)
	notes := s.Synced(laptop, "novel/comments")
	forged := strings.ReplaceAll(notes.Text(), "Why", "Keep") + s.Synced(laptop, "copy/comments").Text()
	check(t, notes.Insert(notes.Len(), forged), notes.WaitSaved(s.Ctx))
	s.Do(204, s.Admin, "DELETE", "manuscripts/copy", "")

	s.Do(201, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
	s.Do(201, s.Admin, "POST", "manuscripts/copy/copy", `{"to":"third"}`)
	const want = "One[{1 3}] false|bo: Why <this>?|(unverified) bo: Keep <this>?An[] false|(unverified) bo: Print it."
	for _, got := range []string{threadsOf(s, "copy"), describeThreads(apitest.Must(s.Synced(laptop, "third").Threads(s.Ctx)).List())} {
		if got != want {
			t.Error(got)
		}
	}
	s.Do(403, s.Admin, "PATCH", "manuscripts/copy/threads/t/remarks/t", `{"text":"Forged"}`)
	s.Do(204, bo, "PATCH", "manuscripts/copy/threads/t/remarks/t", `{"text":"How?"}`)
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"bo"}`)
	if got := threadsOf(s, "third"); strings.Contains(got, "|bo:") {
		t.Errorf("after Bo's revocation: %s", got)
	}
}

// imagelessStore cannot store images while it is down.
type imagelessStore struct {
	store.Store
	down *atomic.Bool
}

func (s imagelessStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Image && s.down.Load() {
		return store.Pos{}, errors.New("down")
	}
	return s.Store.Append(ctx, log, after, data)
}

func TestACopyThatIsBrokenOffHasNoTextAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	cfg := server.Config{Store: imagelessStore{new(store.Memory), &down}, Partitions: 1}
	s := apitest.New(t, 1).Start(cfg)
	writeOriginal(s)
	s.Do(200, s.Admin, "PUT", "manuscripts/other/content", "Other.")
	down.Store(true)
	s.Do(503, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
	down.Store(false)
	s.Stop()
	s.Start(cfg)
	if got := s.Do(200, s.Admin, "GET", "manuscripts/copy/content?format=text", ""); got != "" {
		t.Errorf("the copy reads %q", got)
	}
	s.Do(201, s.Admin, "POST", novelThreads+"/t/remarks", `{"text":"Because."}`)
	s.Do(201, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
	s.Do(409, s.Admin, "POST", "manuscripts/other/copy", `{"to":"copy"}`)
	expectWholeCopy(t, s, "copy")
}

func TestARepeatedCopyBringsBackNoRemarkThatIsGone(t *testing.T) {
	t.Parallel()
	var down atomic.Bool
	s := apitest.New(t, 1).Start(server.Config{Store: imagelessStore{new(store.Memory), &down}, Partitions: 1})
	writeOriginal(s)
	bo := s.Token("bo", grants{"*": auth.Comment})
	for _, retract := range [][3]string{{"PATCH", "/t/remarks/t", `{"text":"How?"}`}, {"DELETE", "/t", ""}} {
		down.Store(true)
		s.Do(503, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
		down.Store(false)
		s.Do(204, bo, retract[0], novelThreads+retract[1], retract[2])
		s.Do(201, s.Admin, "POST", "manuscripts/novel/copy", `{"to":"copy"}`)
		expectWholeCopy(t, s, "copy")
		s.Do(204, s.Admin, "DELETE", "manuscripts/copy", "")
	}
}

func TestTheHookDecidesWhoMayCopyOrOnlySuggest(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "The cat sat on the mat.")
	b.Allow("checker", grants{"novel": auth.Suggest, "draft": auth.Write})
	token := s.Token("checker", nil)
	s.Do(403, token, "PUT", "manuscripts/novel/content?force=true", "The dog sat on the mat.")
	s.Do(403, token, "PATCH", "manuscripts/novel", `{"title":"x"}`)
	s.Do(200, token, "PUT", "manuscripts/novel/content?force=true&suggest=true", "The dog sat on the mat.")
	s.Do(201, token, "POST", novelThreads, `{"at":1,"quote":"The","text":"Which?"}`)
	if got, _ := s.Export("novel"); !strings.Contains(got, "cat</del>") || !strings.Contains(got, "dog</ins>") || !strings.Contains(got, "checker") {
		t.Error(got)
	}
	if err := s.Synced(s.Laptop(client.Options{Token: token}), "novel").Insert(1, "x"); !errors.Is(err, client.ErrCommentOnly) {
		t.Error(err)
	}
	s.Do(403, token, "POST", "manuscripts/novel/copy", `{"to":"other"}`)
	s.Do(201, token, "POST", "manuscripts/novel/copy", `{"to":"draft"}`)
	if got := threadsOf(s, "draft"); got != "The[{1 3}] false|checker: Which?" {
		t.Error(got)
	}
}
