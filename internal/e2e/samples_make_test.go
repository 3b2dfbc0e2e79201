package e2e

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
)

var samplesDir = flag.String("samples", "", "where TestMakeSamples writes; see `make samples`")

// Two GIFs of one pixel.
var (
	savedImage  = []byte("GIF89a\x01\x00\x01\x00\x80\x00\x00\x00\x00\x00\xff\xff\xff,\x00\x00\x00\x00\x01\x00\x01\x00\x00\x02\x02D\x01\x00;")
	unsentImage = []byte("GIF89a\x01\x00\x01\x00\x80\x00\x00\xff\x00\x00\xff\xff\xff,\x00\x00\x00\x00\x01\x00\x01\x00\x00\x02\x02D\x01\x00;")
)

func picture(data []byte) delta.Op {
	src := delta.Attribute{Type: "atom.src", Value: delta.Quote(blocks.ImageSource(data))}
	return delta.Op{Insert: blocks.Placeholder, Attributes: delta.Attributes{{Type: "atom", Value: `"image"`}, src}}
}

func addPicture(t *testing.T, m *client.Manuscript, data []byte) {
	must(m.AddImage(data))
	check(t, m.Edit(delta.Delta{{Retain: m.Len()}, picture(data)}))
}

// TestMakeSamples plays one story on a lone node and on a cluster, another through a restore, a third with an archive, and a fourth with a past.
// It keeps what the nodes and laptops have stored.
func TestMakeSamples(t *testing.T) {
	if *samplesDir == "" {
		t.Skip("it rewrites the samples; use `make samples`")
	}
	for _, kind := range []string{"lone", "cluster"} {
		t.Run(kind, func(t *testing.T) {
			s := install(t, kind)
			s.start()
			files := t.TempDir()
			expected := s.playStory(filepath.Join(files, "laptop"))
			s.stet("backup", filepath.Join(files, "backup.stet"))
			s.keepSample(files, kind)
			check(t, os.WriteFile(filepath.Join(*samplesDir, "expected.json"), must(json.MarshalIndent(expected, "", " ")), 0o644))
		})
	}
	t.Run("restored", func(t *testing.T) {
		s, files := install(t, "cluster"), t.TempDir()
		s.playRestore(files)
		s.keepSample(files, "restored")
	})
	t.Run("archived", func(t *testing.T) {
		s, files := install(t, "lone"), t.TempDir()
		s.playArchived(files)
		s.keepSample(files, "archived")
	})
	t.Run("past", func(t *testing.T) {
		s, files := install(t, "lone"), t.TempDir()
		s.playPast(files)
		s.keepSample(files, "past")
	})
}

// keepSample kills the nodes, which leaves the last edits in their write-ahead logs, and zips their disks with the files.
func (s *installation) keepSample(files, name string) {
	t := s.t
	rig.Kill(s.Nodes()...)
	for node, dir := range s.dirs() {
		check(t, os.CopyFS(filepath.Join(files, node), os.DirFS(dir)))
	}
	check(t, os.WriteFile(filepath.Join(files, "secret"), must(os.ReadFile(s.secretFile())), 0o600))

	check(t, os.MkdirAll(*samplesDir, 0o755))
	file := must(os.Create(filepath.Join(*samplesDir, name+".zip")))
	archive := zip.NewWriter(file)
	check(t, archive.AddFS(os.DirFS(files)), archive.Close(), file.Close())
}

// playStory leaves Ann's laptop in a directory, with unsent edits under a pin that is three cuts old. As in the
// design's example, she types on both sides of a character that Bob has deleted, at which a bold mark ends.
// The readings that it returns are written by hand, and not taken from the programs.
func (s *installation) playStory(annsDir string) expectation {
	t := s.t
	bold, italic := delta.Attribute{Type: "bold", Value: "true"}, delta.Attribute{Type: "italic", Value: "true"}
	plain := func(text string) delta.Op { return delta.Op{Insert: text} }
	marked := func(text string, a delta.Attribute) delta.Op {
		return delta.Op{Insert: text, Attributes: delta.Attributes{a}}
	}

	annsLaptop, ann := s.open(annsDir, "ann", client.Options{})
	check(t, ann.WaitSynced(patient(t)))
	check(t, ann.Insert(0, "abcd Rain fell all day. She left."), ann.Mark(0, 2, bold))
	addPicture(t, ann, savedImage)
	check(t, ann.WaitSaved(patient(t)))
	s.stet("versions", "save", sampleName, "First draft")
	s.stet("cut", sampleName)
	check(t, ann.Insert(ann.Len()-1, " "), ann.WaitSynced(patient(t)))

	annsLaptop.SetOffline(true)
	check(t, ann.Mark(10, 8, italic), ann.Delete(24, 4), ann.Insert(24, "Zoë "), ann.Insert(3, "Y"), ann.Insert(2, "X"))
	addPicture(t, ann, unsentImage)
	check(t, annsLaptop.Close())

	// A restart moves what there is so far from the write-ahead logs into tables, so the samples have both.
	rig.Terminate(s.Nodes()...)
	s.start()

	_, bob := s.open(t.TempDir(), "bob", client.Options{})
	check(t, bob.WaitSynced(patient(t)))
	for _, edit := range []func() error{
		func() error { return bob.Delete(14, 8) }, // " all day", into which Ann's italics run
		func() error { return bob.Delete(2, 1) },
		func() error { return bob.Insert(3, " Cold") },
	} {
		check(t, edit(), bob.WaitSaved(patient(t)))
		s.stet("cut", sampleName)
	}
	check(t, bob.Insert(3, " 🌧"), bob.WaitSaved(patient(t)))

	var stat struct {
		Cut  int
		Pins []struct{ Cut int }
	}
	check(t, json.Unmarshal([]byte(s.stet("stat", sampleName, "--json")), &stat))
	if len(stat.Pins) != 2 || min(stat.Pins[0].Cut, stat.Pins[1].Cut) > stat.Cut-3 {
		t.Fatalf("Ann's pin is not old: %+v", stat)
	}

	return expectation{
		Version: delta.Delta{marked("ab", bold), plain("cd Rain fell all day. She left."), picture(savedImage)},
		Service: delta.Delta{marked("ab", bold), plain("d 🌧 Cold Rain fell. She left. "), picture(savedImage)},
		Laptop: delta.Delta{
			marked("abX", bold), plain("cYd Rain "), marked("fell all", italic), plain(" day. Zoë left. "),
			picture(savedImage), picture(unsentImage),
		},
		Merged: delta.Delta{
			marked("abX", bold), plain("Yd 🌧 Cold Rain "), marked("fell", italic), plain(". Zoë left. "),
			picture(savedImage), picture(unsentImage),
		},
	}
}
