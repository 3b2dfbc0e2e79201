//go:build linux

// Command cut measures the processor time of a whole cut, as a server's compactor takes it: reading the file, versions, images,
// folding, packing, checking and writing. The store is in memory. A laptop takes each cut too, and must get the same digest.
//
//	go run ./bench/cut [-marks history,visible] [-pins plain,shelved] [-window typing,replace,version] [-scale S]
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

var (
	marks   = flag.String("marks", "history,visible", "the books: marks come and go with the text, or all are visible")
	pins    = flag.String("pins", "plain,shelved", "nobody is away; or a laptop is, and there is an archive")
	windows = flag.String("window", "typing,replace,version", "ten minutes of typing; with a word replaced all over; so often that a version is kept")
	scale   = flag.Float64("scale", 1, "of the books: 1 is 600,000 characters")
	tight   = flag.Bool("tight", false, "pack every snapshot as one at rest is")
	alone   = flag.Bool("alone", false, "shelve the book though nobody is away, as an owner does with a heavy one that stays busy")
	image   = flag.Bool("image", false, "give the books an image, whose uses each cut must follow")
	cuts    = flag.Int("cuts", 20, "to take the mean of")
	cache   = flag.String("cache", "", "a directory in which to keep the books for the next run")
	profile = flag.String("cpuprofile", "", "a file to write one to; the jobs have the label part=busy")
)

var stages = map[string]manuscriptlog.Stage{"plain": manuscriptlog.Plain, "shelved": manuscriptlog.Trailing}

var replacements = map[string]int{"typing": 0, "replace": 300, "version": 500}

func main() {
	log.SetFlags(0)
	flag.Parse()
	if *profile != "" {
		check(pprof.StartCPUProfile(get(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	fmt.Println("| marks | pins | window | a cut, ms | a laptop's, ms | stored, kB | the first cut, ms | the last cut, ms | at rest, kB |")
	fmt.Println("| --- | --- | --- | --: | --: | --: | --: | --: | --: |")
	for mode := range strings.SplitSeq(*marks, ",") {
		content := written(mode)
		for kept := range strings.SplitSeq(*pins, ",") {
			for window := range strings.SplitSeq(*windows, ",") {
				stage, known := stages[kept]
				places, isWindow := replacements[window]
				if !known || !isWindow {
					log.Fatalf("there is no case %s, %s", kept, window)
				}
				fmt.Printf("| %s | %s | %s | %s |\n", mode, kept, window, measure(newManuscript(content, stage), places))
			}
		}
	}
}

func measure(m *manuscript, places int) string {
	var service, laptop []time.Duration
	for i := -text.Grace; i < *cuts; i++ { // from then on each cut closes hidden text too
		if m.typeSentences(40, 0.01); places > 0 {
			m.replaceAll(places)
		}
		m.isMeasured = i >= 0
		job, own := m.cut(true)
		service, laptop = append(service, job), append(laptop, own)
	}
	busy := m.stored
	m.isMeasured = false
	for range text.Grace + 1 {
		m.cut(true)
	}
	last, _ := m.cut(false)
	return fmt.Sprintf("%d | %d | %d | %d | %d | %d", mean(service[text.Grace:]), mean(laptop[text.Grace:]), busy/1000,
		service[0].Milliseconds(), last.Milliseconds(), m.stored/1000)
}

func mean(times []time.Duration) int64 {
	var sum time.Duration
	for _, t := range times {
		sum += t
	}
	return sum.Milliseconds() / int64(len(times))
}

// written returns a book as its history leaves it.
func written(mode string) delta.Delta {
	file := filepath.Join(*cache, fmt.Sprint("book-", mode, "-", *scale))
	if snapshot, err := os.ReadFile(file); err == nil && *cache != "" {
		return get(text.Load(snapshot)).Delta()
	}
	d, by := text.New(), text.Author{Replica: 1}
	for s := range get(book.Steps(book.Options{Seed: 1, Scale: *scale, Visible: mode == "visible", Cuts: 20})) {
		var edits []text.Edit
		switch {
		case s.Op == script.Cut:
			get(d.Compact(nil))
		case !s.IsEdit() || !s.Clamp(d.Len()):
		case s.Op == script.Insert:
			edits = get(d.Insert(by, s.At, s.Text))
		case s.Op == script.Delete:
			edits = get(d.Delete(by, s.At, s.Len))
		default:
			name, value := s.MarkValue()
			edits = get(d.Mark(by, s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}))
		}
		for _, e := range edits {
			check(d.Apply(e))
		}
	}
	if *cache != "" {
		check(os.WriteFile(file, d.Snapshot(), 0o666))
	}
	return d.Delta()
}

// processorTime returns what the process has used so far, in all of its threads.
func processorTime() time.Duration {
	var used syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func get[T any](v T, err error) T {
	check(err)
	return v
}
