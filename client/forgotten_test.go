package client_test

import (
	"archive/zip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
)

// A forgottenSample is what release 1.1 stored for a novel whose ledger has forgotten the places and the rows of Ben and Cyd.
// Old disks lost Ben's "ripe". Cyd was only retired, and Ann deleted her "salted". After the backup, Ann typed "sour".
// The story is in testdata/forgotten.txt.
type forgottenSample struct {
	*novelSite
	dir string
}

func openForgottenSample(t *testing.T) forgottenSample {
	s := forgottenSample{startNovelSite(t), t.TempDir()}
	zipped := apitest.Must(zip.OpenReader("testdata/forgotten.zip"))
	check(t, os.CopyFS(s.dir, zipped), zipped.Close())
	return s
}

func (s forgottenSample) file(name string) []byte {
	return apitest.Must(os.ReadFile(filepath.Join(s.dir, name)))
}

func (s forgottenSample) laptop(name string) *novelLaptop {
	return s.open(filepath.Join(s.dir, name), client.Options{Token: s.token(name, auth.Write)})
}

// upgrade starts the server on the sample's records, under the numbers that they had.
func (s forgottenSample) upgrade() {
	var logs []struct {
		store.Log
		First   uint64
		Records [][]byte
	}
	check(s.t, json.Unmarshal(s.file("store.json"), &logs))
	disks := new(store.Memory)
	for _, l := range logs {
		var end store.Pos
		for end.Number+1 < l.First {
			end = apitest.Must(disks.Append(s.Ctx, l.Log, end, []byte("trimmed")))
		}
		for _, data := range l.Records {
			end = apitest.Must(disks.Append(s.Ctx, l.Log, end, data))
		}
		check(s.t, disks.Trim(s.Ctx, l.Log, l.First, end))
	}
	s.restartOn(disks)
}

func (s forgottenSample) upgradeAndCut() {
	s.upgrade()
	dee := s.join("dee")
	for range 2 {
		dee.typeAfter("One", "!")
		dee.remove("!")
		dee.sync()
		s.cut(dee)
	}
	dee.goOffline()
}

func (s forgottenSample) restoreAndAdopt() {
	s.restore(s.file("backup"))
	ann := s.laptop("ann")
	ann.sync()
	ann.goOffline()
}

func TestAPlaceThatWasForgottenBeforeTheUpgradeIsFoundInTheStoredPast(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(forgottenSample){
		"at once":           forgottenSample.upgrade,
		"after cuts":        forgottenSample.upgradeAndCut,
		"from a new backup": func(s forgottenSample) { s.upgradeAndCut(); s.restore(s.backUp()) },
		"after an adoption": forgottenSample.restoreAndAdopt,
		"and later cuts":    func(s forgottenSample) { s.restoreAndAdopt(); s.endRecovery(); s.cut(); s.cut() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openForgottenSample(t)
			story(s)
			cyd, ben := s.laptop("cyd"), s.laptop("ben")
			cyd.sync()
			if told := cyd.told(client.FellBack); len(told) > 0 {
				t.Errorf("Cyd, who has lost nothing, is told %q", told)
			}
			s.expectText(paragraphsWith("Six", "Six sour"))
			ben.sync()
			s.expectWords("Two ripe pears.", 1)
			s.expectWords("Six sour dates.", 1)
		})
	}
}
