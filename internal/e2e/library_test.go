//go:build linux

package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

var (
	librarySizes = flag.String("library", "", `run TestLibrary at these sizes, such as "1GB,2000000": of books and images, or so many small manuscripts`)
	libraryTime  = flag.Duration("library-time", 10*time.Minute, "how long TestLibrary types")
)

// A library is one store node, with the partitions that a node of three has, and the default policy.
type library struct {
	*storeService
	node        *rig.Process
	manuscripts int
}

func shelfName(i int) string { return fmt.Sprintf("shelf/%07d", i) }

// model has a laptop write a manuscript, and returns its file after a cut.
func (l *library) model(st store.Store, seed uint64, characters int) []store.Record {
	name := fmt.Sprint("model", seed)
	w := l.writer(name)
	for piece := range slices.Chunk([]rune(book.Prose(seed, characters)), characters/20) {
		w.add(string(piece))
	}
	l.run("cut", name)
	check(l.t, w.laptop.Close())
	return must(st.Read(l.t.Context(), store.Log{Kind: store.Manuscript, Name: name}, 0))
}

// fill copies models until there are so many manuscripts, or else so many bytes, of which half are images.
func (l *library) fill(manuscripts, bytes int) {
	st, ctx := l.dial(l.node), l.t.Context()
	characters, atOnce := 2000, 512
	if bytes > 0 {
		characters, atOnce = 500_000, 16
	}
	var models [][]store.Record
	modelBytes := 0
	for seed := range uint64(8) {
		models = append(models, l.model(st, seed, characters))
		for _, r := range models[seed] {
			modelBytes += len(r.Data)
		}
	}
	const imageBytes = 1e6
	l.manuscripts = max(manuscripts, bytes/2/(modelBytes/len(models)))
	imagesBefore := func(i int) int { return bytes / 2 / imageBytes * i / l.manuscripts }
	var copying errgroup.Group
	copying.SetLimit(atOnce)
	for i := range l.manuscripts {
		copying.Go(func() error {
			// As a real file has, it begins with a record that a cut has trimmed.
			log := store.Log{Kind: store.Manuscript, Name: shelfName(i)}
			model, end := models[i%len(models)], store.Pos{}
			for end.Number+1 < model[0].Number {
				end = must(st.Append(ctx, log, end, nil))
			}
			for _, r := range model {
				end = must(st.Append(ctx, log, end, r.Data))
			}
			if imagesBefore(i+1) > imagesBefore(i) {
				must(0, images.Of(st, log.Name).Put(ctx, append([]byte("\x89PNG\r\n\x1a\n"), storeNoise(imageBytes)...)))
			}
			return st.Trim(ctx, log, model[0].Number, end)
		})
	}
	check(l.t, copying.Wait())
}

// awaitRest waits for the last of the work that the filling causes. Five minutes after its start, an owner makes a note on each new image.
func (l *library) awaitRest(started time.Time) {
	for before := 0.0; ; time.Sleep(datanode.DefaultSweep/3 + 5*time.Second) {
		written := l.node.Metric("stet_store_written_bytes_total")
		if time.Since(started) > 6*time.Minute && written-before < 1e6 {
			return
		}
		before = written
	}
}

// typeLightly types two keys a second. Every 20 s it cuts the manuscript, which trims old records, and opens another.
// It returns the most that the disk has held for each byte stored.
func (l *library) typeLightly(d time.Duration) (overhead float64) {
	keys := time.NewTicker(500 * time.Millisecond)
	defer keys.Stop()
	for end := time.Now().Add(d); time.Now().Before(end); {
		name := shelfName(rand.N(l.manuscripts))
		w, stored := l.writer(name), l.node.Metric("stet_store_live_bytes")
		for range 40 {
			<-keys.C
			w.add("x")
			overhead = max(overhead, l.diskBytes()/stored)
		}
		l.run("cut", name)
		check(l.t, w.laptop.Close())
	}
	return overhead
}

// diskBytes does not ask the node, since the garbage of doing that so often would double its memory.
func (l *library) diskBytes() (total float64) {
	filepath.Walk(l.node.Dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += float64(info.Size())
		}
		return nil
	})
	return total
}

// restartCold kills the node, drops its files from the page cache as a reboot would, and times its start.
func (l *library) restartCold() time.Duration {
	rig.Kill(l.node)
	check(l.t, filepath.WalkDir(l.node.Dir, func(path string, _ fs.DirEntry, _ error) error {
		f := must(os.Open(path))
		defer f.Close()
		return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
	began := time.Now()
	l.up(l.node)
	return time.Since(began)
}

// What a node writes follows what changes, and not what it stores. See "make library".
func TestLibrary(t *testing.T) {
	if *librarySizes == "" {
		t.Skip("needs -library")
	}
	sizes := strings.Split(*librarySizes, ",")
	written := make([]float64, len(sizes))
	var filled sync.WaitGroup
	filled.Add(len(sizes))
	measure := func(t *testing.T, i int) {
		isFilled := sync.OnceFunc(filled.Done)
		defer isFilled()
		s := newTimedCluster(t, 1, 12)
		s.up(s.Nodes()...)
		l, started := &library{storeService: s, node: s.Stores[0]}, time.Now()
		if gigabytes, ok := strings.CutSuffix(sizes[i], "GB"); ok {
			l.fill(0, int(must(strconv.ParseFloat(gigabytes, 64))*1e9))
		} else {
			l.fill(must(strconv.Atoi(sizes[i])), 0)
		}
		t.Log("filled at", time.Now().Format(time.TimeOnly))
		isFilled()
		filled.Wait()
		l.awaitRest(started)

		before := l.node.Metric("stet_store_written_bytes_total")
		overhead := l.typeLightly(*libraryTime)
		written[i] = l.node.Metric("stet_store_written_bytes_total") - before
		stored, memory := l.node.Metric("stet_store_live_bytes"), l.node.Metric("process_resident_memory_bytes")
		restart := l.restartCold()
		t.Logf("%d manuscripts, %.2f GB: wrote %.0f MB; the disk held up to %.2f times what is stored; %.0f MB of memory; restarted in %.1f s",
			l.manuscripts, stored/1e9, written[i]/1e6, overhead, memory/1e6, restart.Seconds())
		if overhead > 1.3 || memory > 1e9 || restart > 10*time.Second {
			t.Error("the limits are 1.3 times, 1,000 MB and 10 s")
		}
	}
	var runs sync.WaitGroup
	for i, size := range sizes {
		runs.Go(func() { t.Run(size, func(t *testing.T) { measure(t, i) }) })
	}
	if runs.Wait(); slices.Max(written) > 1.5*written[0] {
		t.Errorf("one wrote %.2f times what the first did; the limit is 1.5", slices.Max(written)/written[0])
	}
}
