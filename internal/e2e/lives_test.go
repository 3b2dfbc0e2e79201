package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// longName leaves no room for "/comments". Deleting it is then one request to an owner and not two, so a test can
// tell which request a cut will hit. With any other name the same happens to whichever of the two is under way.
var longName = strings.Repeat("n", 200)

// A server that has not heard the owner's answer to a deletion sends the deletion again.
func TestADeletionIsDoneOnce(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath(longName)
	s.want(200, 0, "PUT", book+"/content", "The old draft.")

	mend := s.unheard("DELETE", book, 404)
	made := s.call(1, "PUT", book+"/content", "The new draft.")
	t.Log("the deletion was answered", mend().status)
	if made.status != 200 { // to hold the name until the deletion has ended is right too
		s.want(200, 1, "PUT", book+"/content", "The new draft.")
	}

	if a := s.call(1, "GET", book+"/content", ""); a.body != "The new draft." {
		t.Errorf("one deletion has also destroyed the manuscript that was made after it: %d %.60s", a.status, a.body)
	}
}

// A deletion that has been answered "it is safe to try again" is still on its way to the owner.
func TestADeletionThatFailedSparesTheNextManuscript(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath(longName)
	s.want(200, 0, "PUT", book+"/content", "The old draft.")

	heal := s.Isolate(s.Servers[0].Name, rig.Deaf|rig.Mute)
	s.want(503, 0, "DELETE", book, "") // after 30 s
	s.want(204, 1, "DELETE", book, "")
	s.want(200, 1, "PUT", book+"/content", "The new draft.")
	heal()

	check(t, rig.Eventually(t.Context(), patience, func() error { return s.Ready(s.Servers[0]) }))
	for range 50 {
		if a := s.call(1, "GET", book+"/content", ""); a.body != "The new draft." {
			t.Fatalf("a deletion that had failed has destroyed the manuscript that was made after it: %d %.60s", a.status, a.body)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func siteImage(n int) (path, data string) {
	data = fmt.Sprint("GIF89a\x01\x00\x01\x00\x00\x00\x00", n)
	return fmt.Sprintf("/images/%x", sha256.Sum256([]byte(data))), data
}

// A deletion removes the images after the text. By then they may be those of a new manuscript with the same name.
func TestADeletionSparesTheNextManuscriptsImages(t *testing.T) {
	t.Parallel()
	const images = 600
	s := startTwoServers(t, 1, 1)
	for try := range 5 {
		book := manuscriptPath(fmt.Sprint("atlas", try))
		putAll := func(server int) {
			var all sync.WaitGroup
			for worker := range 8 {
				all.Go(func() {
					for n := worker; n < images; n += 8 {
						path, data := siteImage(n)
						if a := s.call(server, "PUT", book+path, data); a.status != 204 {
							t.Errorf("cannot store an image: %v", a)
						}
					}
				})
			}
			all.Wait()
		}
		s.want(201, 0, "PUT", book, "")
		putAll(0)

		deletion := s.later(0, "DELETE", book)
		for ctx := patient(t); s.call(1, "PUT", book, "").status != 201 && ctx.Err() == nil; {
		}
		putAll(1)
		<-deletion

		s.want(200, 1, "GET", book, "")
		lost := 0
		for n := range images {
			if path, _ := siteImage(n); s.call(1, "GET", book+path, "").status != 200 {
				lost++
			}
		}
		if lost > 0 {
			t.Fatalf("%d of the %d images that were saved in the new manuscript are gone", lost, images)
		}
	}
}

// A server that has not heard the owner's answer asks again, and takes its own manuscript for somebody else's.
func TestCreatingDoesNotSayThatItsOwnManuscriptExisted(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath("novel")
	s.want(404, 0, "GET", book, "")

	if a := s.unheard("PUT", book, 200)(); a.status != 201 && a.status != 503 {
		t.Errorf("the only request to create the manuscript did create it, and got %d %s", a.status, a.body)
	}
}

// An operator whose first request seems to hang sends a second. Each is to keep the versions.
func TestTwoDiscardsKeepTheVersions(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 1, 1)
	for try := range 200 {
		book := manuscriptPath(fmt.Sprint("novel", try))
		s.want(200, 0, "PUT", book+"/content", "As it went to the publisher.")
		s.want(201, 0, "POST", book+"/versions", `{"name": "Final"}`)
		var answers [2]siteAnswer
		var both sync.WaitGroup
		for server := range answers {
			both.Go(func() { answers[server] = s.call(server, "POST", book+"/versions/1/restore", `{"discard": true}`) })
			time.Sleep(time.Duration(try%20) * time.Millisecond / 2)
		}
		both.Wait()
		if versions := s.want(200, 0, "GET", book+"/versions", "").body; !strings.Contains(versions, "Final") {
			t.Fatalf("try %d: the two got %d and %d, and the named version is gone: %s", try, answers[0].status, answers[1].status, versions)
		}
	}
}

// A deletion overlaps a discarding restore. If the name is then free, whoever takes it must not find the old versions.
func TestVersionsDoNotOutliveTheirManuscript(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 1, 1)
	for try := range 200 {
		book := manuscriptPath(fmt.Sprint("novel", try))
		s.want(200, 0, "PUT", book+"/content", "Confidential.")
		s.want(201, 0, "POST", book+"/versions", `{"name": "Final"}`)
		var restoring sync.WaitGroup
		restoring.Go(func() { s.call(0, "POST", book+"/versions/1/restore", `{"discard": true}`) })
		time.Sleep(time.Duration(try%20) * time.Millisecond / 2)
		s.want(204, 1, "DELETE", book, "")
		restoring.Wait()
		created := s.call(1, "PUT", book, "")
		if a := s.call(0, "GET", book+"/versions/1/content", ""); created.status == 201 && a.body == "Confidential." {
			t.Fatalf("try %d: the manuscript was deleted and made anew, and has the old one's version", try)
		}
	}
}

// A backup reads every text first, and versions and images last. A manuscript is deleted in between.
func TestABackupHasEachTextWithItsVersionsAndImages(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath("novel")
	picture, data := siteImage(1)
	s.want(200, 0, "PUT", book+"/content", "As it went to the publisher.")
	s.want(201, 0, "POST", book+"/versions", `{"name": "Final"}`)
	s.want(204, 0, "PUT", book+picture, data)
	// Other manuscripts have enough text to keep a backup busy while its reader waits.
	noise := make([]byte, 6<<20)
	for i := range 6 {
		rand.Read(noise)
		other := manuscriptPath(fmt.Sprint("another", i))
		s.want(200, 0, "PUT", other+"/content?format=delta", `[{"insert":"`+base64.StdEncoding.EncodeToString(noise)+`"}]`)
	}

	r := must(http.NewRequestWithContext(patient(t), "GET", "http://"+s.Servers[0].HTTP+"/v1/backup", nil))
	r.Header.Set("Authorization", "Bearer "+s.token)
	backup := must(http.DefaultClient.Do(r))
	defer backup.Body.Close()
	time.Sleep(3 * time.Second) // as if the backup's destination were slow
	s.want(204, 1, "DELETE", book, "")
	file, _ := io.ReadAll(backup.Body) // if it is cut short, the check below fails
	check(t, os.WriteFile(s.Path("monday.stet"), file, 0o600))
	if _, err := s.Run(patience, nil, "restore", s.Path("monday.stet"), "--check"); err != nil {
		t.Log("the backup has failed, which is right too if the next one works")
		must(s.Run(patience, nil, "backup", s.Path("tuesday.stet"), "--server", "http://"+s.Servers[0].HTTP, "--token", s.token))
		return
	}

	s.restore(s.Path("monday.stet"))
	s.want(200, 0, "GET", manuscriptPath("another0"), "")
	if s.call(0, "GET", book, "").status == 404 {
		return // the backup has the deletion, which is right too
	}
	if versions := s.want(200, 0, "GET", book+"/versions", "").body; !strings.Contains(versions, "Final") {
		t.Errorf("the restored manuscript lacks a version that was named before the backup began: %s", versions)
	}
	if a := s.call(0, "GET", book+picture, ""); a.status != 200 {
		t.Errorf("the restored manuscript lacks an image that was saved before the backup began: %d", a.status)
	}
}

// An operator whose first request seems to hang sends a second. Each is to leave the version's text, once.
func TestTwoRestoresLeaveTheBookOnce(t *testing.T) {
	t.Parallel()
	const text = "As it went to the publisher."
	s := startTwoServers(t, 1, 1)
	for _, second := range []string{`{"discard": true}`, `{}`} {
		for try := range 100 {
			book := manuscriptPath(fmt.Sprint("novel", len(second), "-", try))
			s.want(200, 0, "PUT", book+"/content", text)
			s.want(201, 0, "POST", book+"/versions", `{"name": "Final"}`)
			var answers [2]siteAnswer
			var both sync.WaitGroup
			for server, body := range []string{`{"discard": true}`, second} {
				both.Go(func() { answers[server] = s.call(server, "POST", book+"/versions/1/restore", body) })
				time.Sleep(time.Duration(try%20) * time.Millisecond / 2)
			}
			both.Wait()
			got := s.want(200, 0, "GET", book+"/content", "").body
			if strings.Count(got, text) > 1 || got != text && (answers[0].status == 200 && answers[1].status == 200) {
				t.Errorf("with %s, try %d: the two got %d and %d, and the manuscript reads %q", second, try, answers[0].status, answers[1].status, got)
				break
			}
		}
	}
}

// A restore has read its version when the manuscript is deleted, and somebody else takes the name.
func TestARestoreSparesTheNextManuscript(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 1, 1)
	noise := make([]byte, 3<<20) // a long version takes a while to read
	rand.Read(noise)
	old := `[{"insert":"Confidential. ` + base64.StdEncoding.EncodeToString(noise) + `"}]`
	for try := range 6 {
		book := manuscriptPath(fmt.Sprint("novel", try))
		s.want(200, 0, "PUT", book+"/content?format=delta", old)
		s.want(201, 0, "POST", book+"/versions", `{"name": "Final"}`)
		began := time.Now()
		s.want(200, 0, "GET", book+"/versions/1/content?format=delta", "")
		reading := time.Since(began)
		var restored siteAnswer
		var restoring sync.WaitGroup
		restoring.Go(func() { restored = s.call(0, "POST", book+"/versions/1/restore", `{}`) })
		time.Sleep(reading * time.Duration(try+1) / 8)
		restoring.Go(func() { s.call(1, "DELETE", book, "") })
		var created siteAnswer
		for ctx := patient(t); created.status != 201 && ctx.Err() == nil; {
			created = s.call(1, "PUT", book, "")
		}
		restoring.Wait()
		if a := s.call(1, "GET", book+"/content?format=delta", ""); created.status == 201 && strings.Contains(a.body, "Confidential.") {
			t.Fatalf("try %d: the restore got %d, and the new manuscript has the deleted one's text: %.60s", try, restored.status, a.body)
		}
	}
}

// An image is being stored while its manuscript is deleted. Whoever takes the name next must not find it.
func TestAnImageDoesNotOutliveItsManuscript(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 1, 1)
	for try := range 40 {
		book := manuscriptPath(fmt.Sprint("atlas", try))
		data := fmt.Sprint("GIF89a\x01\x00\x01\x00\x00\x00\x00", try, strings.Repeat("x", 8<<20))
		picture := fmt.Sprintf("%s/images/%x", book, sha256.Sum256([]byte(data)))
		s.want(201, 0, "PUT", book, "")
		var stored siteAnswer
		var storing sync.WaitGroup
		storing.Go(func() { stored = s.call(0, "PUT", picture, data) })
		time.Sleep(time.Duration(try) * 2 * time.Millisecond)
		s.want(204, 1, "DELETE", book, "")
		storing.Wait()
		s.want(201, 1, "PUT", book, "")
		if s.call(1, "GET", picture, "").status == 200 {
			t.Fatalf("try %d: storing the image got %d, and the next manuscript of that name has it", try, stored.status)
		}
	}
}
