package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/rig"
)

// Since release 1.1 there is a third sample, with what is stored only after a restore, an import, a revocation, a
// deletion and a laptop's leaving. TestSamplesOfRestoredClusters needs each of those records for one of its answers.
const (
	backedUpText = "One.\nTwo.\nThree.\nFour.\n"
	restoredText = "Zero.\nOne.\nTwo.\nThree.\nFour.\nFive.\n"
	lateText     = "Zero.\nOne.\nThree.\nFour.\nFive.\n" // without a base, Dan's laptop could not delete "Two."
)

// playRestore leaves a cluster that has been restored, and among the files the laptops of Dan and Eve, two backups and an imported file.
func (s *installation) playRestore(files string) {
	t := s.t
	for _, p := range s.Nodes() {
		p.Command = append(p.Command, "--keep-versions", "876000h") // or the sample would go stale
	}
	s.start()
	cleosLaptop, cleo := s.open(t.TempDir(), "cleo", client.Options{})
	dansLaptop, dan := s.open(filepath.Join(files, "dan"), "dan", client.Options{})
	check(t, cleo.WaitSynced(patient(t)), cleo.Insert(0, backedUpText), cleo.WaitSaved(patient(t)), dan.WaitSynced(patient(t)))
	s.stet("backup", s.Path("lost.stet"))

	// Cleo brings her edit back in time. Dan's came later, and he stays away.
	check(t, cleo.Insert(0, "Zero.\n"), cleo.WaitSaved(patient(t)))
	cleosLaptop.SetOffline(true)
	eventually(t, "Dan has Cleo's edit", func() bool { return dan.Text() == cleo.Text() })
	check(t, dan.Delete(len("Zero.\nOne.\n"), len("Two.\n")), dan.WaitSaved(patient(t)), dansLaptop.Close())
	s.restoreStores(s.Path("lost.stet"))
	cleosLaptop.SetOffline(false)
	check(t, cleo.WaitSynced(patient(t)), cleo.Insert(cleo.Len(), "Five.\n"), cleo.WaitSaved(patient(t)))
	s.endRecovery()

	// The album has had more owners than its ledger lists, so its file has the others. Its image's record names a cut.
	album := must(cleosLaptop.Manuscript("album"))
	check(t, album.WaitSynced(patient(t)), album.Insert(0, "A picture: "), album.WaitSaved(patient(t)))
	for range 17 {
		rig.Terminate(s.Stores...)
		s.start()
		check(t, album.Insert(0, "."), album.WaitSaved(patient(t)))
	}
	s.stet("cut", "album")
	addPicture(t, album, savedImage)
	check(t, album.WaitSaved(patient(t)))
	s.stet("cut", "album")

	evesLaptop, eve := s.open(filepath.Join(files, "eve"), "eve", client.Options{})
	check(t, eve.WaitSynced(patient(t)))
	s.stet("backup", filepath.Join(files, "with-eve.stet"))
	check(t, eve.Leave(patient(t)), evesLaptop.Close())

	// The essay's import is undone, so only its record shows that it has been made.
	essay := filepath.Join(files, "essay.md")
	check(t, os.WriteFile(essay, []byte("A beginning.\n"), 0o644))
	s.stet("import", "essay", essay)
	s.stet("export", "essay", essay)
	edited := append(must(os.ReadFile(essay)), "\nAn afterthought.\n"...)
	check(t, os.WriteFile(essay, edited, 0o644))
	s.stet("import", "essay", essay)
	check(t, os.WriteFile(essay, edited, 0o644), os.WriteFile(s.Path("undone.md"), []byte("A beginning.\n"), 0o644))
	s.stet("import", "essay", s.Path("undone.md"), "--base", "*", "--force")

	s.stet("create", "scrap")
	s.stet("delete", "scrap")

	now := time.Now()
	stolen := must(auth.LoadSecret(s.secretFile())).Mint(auth.Claims{
		Subject: "mallory", IssuedAt: now, Expires: now.AddDate(100, 0, 0), Grants: map[string]auth.Level{"*": auth.Admin},
	})
	check(t, os.WriteFile(filepath.Join(files, "stolen"), []byte(stolen), 0o600))
	s.stet("list", "--token", stolen)
	s.stet("revoke", "--subject", "mallory")

	recipient := strings.Fields(s.stet("backup-key", filepath.Join(files, "backup.key")))[0]
	s.stet("backup", filepath.Join(files, "encrypted.stet"), "--encrypt-to", recipient)
}

// restoreStores loses the cluster, and starts it again from a backup.
func (s *installation) restoreStores(backup string) {
	rig.Kill(s.Nodes()...)
	for _, p := range s.Stores {
		check(s.t, p.SwapDisk(""))
		p.Command = append(p.Command, rig.NoArchive)
	}
	s.Start(s.Stores...)
	check(s.t, s.Ready(s.Stores...))
	s.stet(s.Direct(rig.List(s.Stores), "restore", backup, "--no-revocations")...)
	s.start()
}

func TestSamplesOfRestoredClusters(t *testing.T) {
	t.Parallel()
	for _, sample := range must(filepath.Glob(releasesDir + "/*/go/restored.zip")) {
		t.Run(filepath.Base(filepath.Dir(filepath.Dir(sample))), func(t *testing.T) {
			files, s := unzip(t, sample), install(t, "cluster")
			for name, dir := range s.dirs() {
				check(t, os.Rename(filepath.Join(files, name), dir))
			}
			check(t, os.Rename(filepath.Join(files, "secret"), s.secretFile()))
			s.start()
			setAside := 0
			if strings.Contains(sample, "/1.1.0/") {
				setAside = 1
			}
			s.checkRestoredSample(files, setAside)
		})
	}
}

func (s *installation) checkRestoredSample(files string, setAside int) {
	t := s.t
	s.checkFreshLaptop(delta.Delta{{Insert: restoredText}})

	s.try("import", "essay", filepath.Join(files, "essay.md")) // a repeat may be refused
	if text := s.stet("export", "essay"); !strings.Contains(text, "A beginning.") || strings.Contains(text, "afterthought") {
		t.Errorf("after a repeated import, the essay reads %q", text)
	}
	if said, err := s.try("export", "scrap"); err == nil {
		t.Errorf("a deleted manuscript reads %q", said)
	}
	if said, err := s.try("list", "--token", string(must(os.ReadFile(filepath.Join(files, "stolen"))))); err == nil {
		t.Errorf("a revoked token gets %q", said)
	}

	backup := filepath.Join(files, "encrypted.stet")
	s.stet("restore", backup, "--check", "--key-file", filepath.Join(files, "backup.key"))
	// A backup of format 3 is the only way back from the upgrade, and is set aside. Later ones replace each other.
	s.stet("backup", backup)
	s.stet("backup", backup)
	if kept := must(filepath.Glob(backup + ".kept-*")); len(kept) != setAside {
		t.Errorf("%d backups should have been set aside, and these are: %v", setAside, kept)
	}

	dan := must(client.Open(filepath.Join(files, "dan"), client.Options{Servers: []string{s.Servers[0].HTTP}, Token: s.token("dan")}))
	defer dan.Close()
	dans := must(dan.Manuscript(sampleName))
	eventually(t, "Dan's deletion is merged", func() bool { return dans.Text() == lateText })
	must(must(dan.Manuscript("album")).Image(patient(t), blocks.ImageSource(savedImage)))
	check(t, dans.WaitSynced(patient(t)), dan.Close())
	s.checkFreshLaptop(delta.Delta{{Insert: lateText}})

	s.restoreStores(filepath.Join(files, "with-eve.stet"))
	evePins := func() bool { return strings.Contains(s.stet("stat", sampleName, "--json"), `"eve"`) }
	if !evePins() {
		t.Fatal("the backup lacks Eve's pin")
	}
	eve := must(client.Open(filepath.Join(files, "eve"), client.Options{Servers: []string{s.Servers[0].HTTP}, Token: s.token("eve")}))
	defer eve.Close()
	eventually(t, "Eve's laptop has left again", func() bool { return !evePins() })
}
