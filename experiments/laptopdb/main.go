// Command laptopdb compares databases for the Go laptop, as a load generator uses them: many small ones in one
// process, each taking a synced write of 60 bytes at a time. See journal/laptop-database.md.
//
//	go run . sqlite|pebble|bbolt DIR
//	go run . sqlite|pebble|bbolt DIR full    write until the file size limit stands in for a full disk
package main

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ncruces/go-sqlite3"
	bolt "go.etcd.io/bbolt"
)

const databases, writes = 200, 200

type put func(key int64, value []byte) error

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func key(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

var cache, files = pebble.NewCache(8 << 20), pebble.NewFileCache(1, 1000)

var engines = map[string]func(dir string) put{
	"sqlite": func(dir string) put {
		c := must(sqlite3.Open(filepath.Join(dir, "db")))
		must(0, c.Exec(`PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 1024; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL;
			PRAGMA synchronous = FULL; PRAGMA cache_size = 64; PRAGMA wal_autocheckpoint = 128; CREATE TABLE w (k INTEGER PRIMARY KEY, v BLOB)`))
		s, _, err := c.Prepare(`INSERT INTO w VALUES (?, ?)`)
		must(0, err)
		return func(k int64, v []byte) error {
			s.BindInt64(1, k)
			s.BindBlob(2, v)
			return s.Exec()
		}
	},
	"pebble": func(dir string) put {
		db := must(pebble.Open(dir, &pebble.Options{FS: vfs.Default, Cache: cache, FileCache: files, MemTableSize: 256 << 10, Logger: quiet{pebble.DefaultLogger}}))
		return func(k int64, v []byte) error { return db.Set(key(k), v, pebble.Sync) }
	},
	"bbolt": func(dir string) put {
		db := must(bolt.Open(filepath.Join(dir, "db"), 0o600, &bolt.Options{NoFreelistSync: true}))
		return func(k int64, v []byte) error {
			return db.Update(func(tx *bolt.Tx) error { return must(tx.CreateBucketIfNotExists([]byte("w"))).Put(key(k), v) })
		}
	},
}

// used returns the process's CPU time, and a figure from a file in /proc/self.
func used(file, name string) (time.Duration, float64) {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	match := regexp.MustCompile(`(?m)^` + name + `:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/" + file)))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), must(strconv.ParseFloat(string(match[1]), 64))
}

func main() {
	name, root := os.Args[1], must(os.MkdirTemp(os.Args[2], "laptopdb"))
	defer os.RemoveAll(root)
	if len(os.Args) > 3 {
		fill(engines[name](root))
		return
	}
	_, memory := used("status", "VmRSS")
	var puts []put
	for range databases {
		puts = append(puts, engines[name](must(os.MkdirTemp(root, ""))))
	}
	cpu, written := used("io", "write_bytes")
	var wg sync.WaitGroup
	for _, put := range puts {
		wg.Go(func() {
			for i := range int64(writes) {
				must(0, put(i, make([]byte, 60)))
			}
		})
	}
	wg.Wait()
	cpuAfter, writtenAfter := used("io", "write_bytes")
	debug.FreeOSMemory()
	_, memoryAfter := used("status", "VmRSS")
	var disk int64
	filepath.Walk(root, func(_ string, info fs.FileInfo, _ error) error {
		disk += info.Sys().(*syscall.Stat_t).Blocks * 512
		return nil
	})
	fmt.Printf("%s: each database has %.0f kB of memory, %d goroutines, %d files open, %d kB on disk; each write takes %v of CPU and %.1f kB\n",
		name, (memoryAfter-memory)/databases, runtime.NumGoroutine()/databases, len(must(os.ReadDir("/proc/self/fd")))/databases, disk/databases/1000,
		(cpuAfter-cpu)/(databases*writes), (writtenAfter-written)/(databases*writes)/1000)
	runtime.KeepAlive(puts)
}

func fill(put put) {
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit)
	syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 100_000, Max: limit.Max})
	var err error
	n := int64(0)
	for ; err == nil; n++ {
		err = put(n, make([]byte, 1000))
	}
	syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
	fmt.Printf("full: %v; with space again: %v\n", err, put(n, nil))
}
