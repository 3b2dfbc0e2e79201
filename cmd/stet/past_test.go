package main

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestABookComesBackFromTheTrashAndFromABackup(t *testing.T) {
	d := newDesk(t)
	d.expect("versions save book Proofs", "")
	os.WriteFile("monday.stet", []byte(d.Do(200, d.Admin, "GET", "backup", "")), 0o600)
	d.expect("trash book", "is in the trash")
	d.expect("export book", "error: stet untrash")
	d.Eventually("the trash lists it", func() bool { return strings.Contains(operate("list --trashed"), "book") })
	d.expect("untrash book", "is back")
	d.expect("delete book", "Deleted")
	d.expect("untrash book", "error: no manuscript")
	d.expect("copy other book --backup monday.stet", "error: has no manuscript")
	d.expect("copy book book --backup monday.stet", "Copied")
	d.expect("export book", "teh best of times")
	d.expect("versions list book", "Proofs")
}

func TestOnlyAPlainAnswerErases(t *testing.T) {
	for answer, want := range map[string]string{"erase\n": "erase", " Trash \n": "trash", "y\n": "", "\n": "", "": ""} {
		toTrash, err := askBeforeErasing(strings.NewReader(answer), io.Discard, "book")
		if (err != nil) != (want == "") || toTrash != (want == "trash") {
			t.Errorf("%q gives %v and %v", answer, toTrash, err)
		}
	}
}

func TestTheStoreRemembersWhatIsKeptUntilAFlagSaysOtherwise(t *testing.T) {
	disk := new(store.Memory)
	for _, step := range []struct {
		flags string
		want  catalog.Keeping
	}{
		{"", catalog.Keeping{}},
		{"--keep-authors", catalog.Keeping{Authors: true}},
		{"--keep-history 48h", catalog.Keeping{Authors: true, History: 48 * time.Hour}},
		{"", catalog.Keeping{Authors: true, History: 48 * time.Hour}},
		{"--keep-authors=false", catalog.Keeping{History: 48 * time.Hour}},
		{"--keep-history 0", catalog.Keeping{}},
	} {
		var o keepingOptions
		flags := pflag.NewFlagSet("", pflag.PanicOnError)
		o.register(flags)
		apitest.Must(0, flags.Parse(strings.Fields(step.flags)))
		apitest.Must(0, o.save(t.Context(), disk))
		if got, _ := catalog.FollowKeeping(t.Context(), disk)(); got != step.want {
			t.Errorf("after %q it is %+v", step.flags, got)
		}
	}
}

func TestTheCommandReadsThePast(t *testing.T) {
	keeping := func() (catalog.Keeping, bool) { return catalog.Keeping{Authors: true, History: time.Hour}, true }
	d := desk{Site: apitest.New(t, 1).Start(server.Config{Keeping: keeping}), t: t}
	t.Setenv("STET_SERVER", d.URLs[0])
	t.Setenv("STET_TOKEN", d.Admin)
	d.Do(200, d.Admin, "PUT", "manuscripts/book/content", strings.Repeat("word ", 25_000)+"end")
	d.expect("authors book --from 125001", `import  "end"`)
	d.expect("authors book --json", `"length":125004`)
	d.expect("export book --at Tuesday", "error: --at must be")
	d.expect("export book --at 2020-01-01T00:00:00+01:00", "error: nothing is kept from then")
	d.Eventually("the present is its past", func() bool {
		return strings.Contains(operate("export book --at "+time.Now().Add(30*time.Second).Format(time.RFC3339)), "word end")
	})
}
