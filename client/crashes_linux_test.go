package client

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

var crashDisks = flag.Int("crash-disks", 2, "how many disks TestFailedWritesAndKills uses, each for five rounds")

const crashDirVariable = "STET_TEST_CRASH_DIR"

// A writer types offline while her disk fills and empties, and is killed at random. Where this user may mount one, the
// disk is a small file system of its own. A limit on the size of files also stops writes part of the way.
func TestFailedWritesAndKillsLoseNothingAcknowledged(t *testing.T) {
	t.Parallel()
	if dir := os.Getenv(crashDirVariable); dir != "" {
		typeUntilKilled(dir, strings.Fields(os.Getenv(crashDirVariable+"_IMAGES")))
	}
	for seed := range *crashDisks {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(uint64(seed), 0))
			dir, enter := smallDisk(t)
			promised := crashPromises{lengths: map[string]int{}, counts: map[string]int{}}
			for range 5 {
				promised.runWriter(t, dir, enter, time.Duration(rng.IntN(2500))*time.Millisecond)
			}
			promised.runWriter(t, dir, enter, 0)
			t.Logf("on a real file system: %v; %v", enter != nil, promised.counts)
		})
	}
}

// smallDisk returns a directory, and the command by which a process sees a small file system there, if it can have one.
func smallDisk(t *testing.T) (dir string, enter []string) {
	dir = t.TempDir()
	holder := exec.CommandContext(t.Context(), "unshare", "-rm", "sh", "-c",
		`mount -t tmpfs -o size=8m none "$0" && touch "$0/small" && echo mounted && read _`, dir)
	must(holder.StdinPipe())
	out := bufio.NewScanner(must(holder.StdoutPipe()))
	if holder.Start() != nil {
		return dir, nil
	}
	t.Cleanup(func() { _ = holder.Wait() })
	if !out.Scan() {
		return dir, nil
	}
	return dir, []string{"nsenter", fmt.Sprint("--target=", holder.Process.Pid), "--user", "--mount", "--preserve-credentials"}
}

// crashPromises are what the writer has been told is on her disk.
type crashPromises struct {
	lengths map[string]int
	images  []string
	counts  map[string]int // of each kind of line
}

// runWriter checks what a writer finds when she starts, and kills her after a while.
func (p *crashPromises) runWriter(t *testing.T, dir string, enter []string, life time.Duration) {
	test, _, _ := strings.Cut(t.Name(), "/")
	args := append(enter[:len(enter):len(enter)], must(os.Executable()), "-test.run=^"+test+"$")
	child := exec.CommandContext(t.Context(), args[0], args[1:]...)
	child.Env = append(os.Environ(), crashDirVariable+"="+dir, crashDirVariable+"_IMAGES="+strings.Join(p.images, " "))
	var complaints strings.Builder
	child.Stderr = &complaints
	lines := bufio.NewScanner(must(child.StdoutPipe()))
	check(t, child.Start())
	for lines.Scan() {
		var what, name string
		var length int
		_, _ = fmt.Sscan(lines.Text(), &what, &name, &length)
		p.counts[what]++
		switch what {
		case "found":
			if length < p.lengths[name] {
				t.Errorf("%s has %d characters, but %d were acknowledged", name, length, p.lengths[name])
			}
		case "ready":
			time.AfterFunc(life, func() { _ = child.Process.Kill() })
		case "acknowledged":
			p.lengths[name] = max(p.lengths[name], length)
		case "image":
			p.images = append(p.images, name)
		}
	}
	if err := child.Wait(); child.ProcessState.Exited() {
		t.Fatalf("the writer has ended by herself: %v\n%.2000s", err, complaints.String())
	}
}

func crashLetters(from, to int) string {
	letters := make([]byte, 0, to-from)
	for i := from; i < to; i++ {
		letters = append(letters, byte('a'+i*i%9973%26))
	}
	return string(letters)
}

func typeUntilKilled(dir string, images []string) {
	// One laptop has the disk to itself, and writes without the journal. The other shares it.
	disk := must(OpenDisk(filepath.Join(dir, "laptop")))
	laptop := must(disk.Open("", Options{}))
	if rand.IntN(2) == 0 {
		must(disk.Open("other", Options{}))
	}
	var docs []*Manuscript
	for _, name := range []string{"one", "two"} {
		m := must(laptop.Manuscript(name))
		if m.Text() != crashLetters(0, m.Len()) {
			panic("the text is wrong")
		}
		fmt.Println("found", name, m.Len())
		docs = append(docs, m)
	}
	for _, src := range images {
		must(docs[0].Image(context.Background(), src))
	}
	fmt.Println("ready")

	go breakDiskAtRandom(dir)
	for ; ; time.Sleep(10 * time.Millisecond) {
		m, longest := docs[rand.IntN(2)], 10
		if rand.IntN(10) == 0 {
			longest = 5000
		}
		from := m.Len()
		to := from + 1 + rand.IntN(longest)
		must(0, m.Insert(from, crashLetters(from, to)))
		go func() {
			if err := m.WaitAcknowledged(context.Background()); err == nil {
				fmt.Println("acknowledged", m.name, to)
			} else if errors.Is(err, ErrDisk) {
				fmt.Println("refused")
			}
		}()
		if rand.IntN(30) == 0 {
			if src, err := m.AddImage(append(fmt.Append(nil, "GIF89a", rand.Int()), make([]byte, rand.IntN(30_000))...)); err == nil {
				fmt.Println("image", src)
			}
		}
	}
}

// breakDiskAtRandom may leave the disk full for the next writer.
func breakDiskAtRandom(dir string) {
	signal.Ignore(syscall.SIGXFSZ)
	var usual syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	_, err := os.Stat(filepath.Join(dir, "small"))
	isSmall, filler := err == nil, filepath.Join(dir, "filler")
	for {
		time.Sleep(rand.N(400 * time.Millisecond))
		_ = os.Remove(filler)
		must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
		time.Sleep(rand.N(1500 * time.Millisecond))
		if isSmall && rand.IntN(2) == 0 {
			_ = os.WriteFile(filler, make([]byte, 8<<20), 0o600)
		} else {
			must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: rand.Uint64N(200_000), Max: usual.Max}))
		}
	}
}
