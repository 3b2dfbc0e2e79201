package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/cluster"
)

// A Shard is a share of a run: every Of-th manuscript, from the Index-th. It plays and checks those alone.
type Shard struct{ Index, Of int }

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Of) }

// Set reads "i/n".
func (s *Shard) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Of); err != nil || s.Index < 0 || s.Index >= s.Of {
		return errors.New("a shard is i/n, with i from 0 to n-1")
	}
	return nil
}

// Type names the value in a flag's help.
func (Shard) Type() string { return "i/n" }

func (s Shard) has(manuscript int) bool { return manuscript%s.Of == s.Index }

func (s Shard) overlaps(t Shard) bool {
	a, b := s.Of, t.Of
	for b != 0 {
		a, b = b, a%b
	}
	return s.Index%a == t.Index%a
}

// A process that is part of another's run prints this when its stage is set, and is then sent the time to start.
const readyLine = "ready"

// AskParent is the Config.Start of a process that Spread has started.
func AskParent(context.Context) (time.Time, error) {
	fmt.Println(readyLine)
	var start int64
	_, err := fmt.Scanln(&start)
	return time.Unix(0, start), err
}

// Spread plays cfg's shard in several processes, just as it could be on several machines. Each runs the command with
// further flags that override its shard and its files, and must use AskParent.
func Spread(ctx context.Context, cfg Config, processes int, command []string) (*Summary, error) {
	dir, err := os.MkdirTemp(cfg.Dir, "stet-load-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	var staged, done sync.WaitGroup
	staged.Add(processes)
	start := sync.OnceValues(func() (time.Time, error) { staged.Wait(); return cfg.Start(ctx) })
	file := func(kind string, i int) string { return filepath.Join(dir, fmt.Sprint(kind, i)) }
	outputs := map[string]io.Writer{"history": cfg.History, "reads": cfg.Reads}
	var summaries []string
	for i := range processes {
		shard := Shard{cfg.Shard.Index + i*cfg.Shard.Of, cfg.Shard.Of * processes}
		summaries = append(summaries, file("summary", i))
		cmd := exec.CommandContext(ctx, command[0], command[1:]...)
		cmd.Args = append(cmd.Args, "--child", "--shard", shard.String(), "--data", dir, "--summary", summaries[i], "--laptops-per-disk", fmt.Sprint(cfg.LaptopsPerDisk),
			"--commit-every", cfg.CommitEvery.String())
		for kind, w := range outputs {
			if w != nil {
				cmd.Args = append(cmd.Args, "--"+kind, file(kind, i))
			}
		}
		if cmd.Stderr = os.Stderr; i > 0 {
			cmd.Args = append(cmd.Args, "--quiet")
		}
		done.Go(func() {
			ready := sync.OnceFunc(staged.Done)
			defer ready() // after any failure, so that the other machines are not told to start
			if err := runChild(cmd, ready, start); err != nil {
				fail(fmt.Errorf("shard %v: %w", shard, err))
			}
		})
	}
	if done.Wait(); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	for kind, w := range outputs {
		for i := 0; w != nil && i < processes; i++ {
			f, err := os.Open(file(kind, i))
			if err != nil {
				return nil, err
			}
			_, err = io.Copy(w, f)
			if err := errors.Join(err, f.Close()); err != nil {
				return nil, err
			}
		}
	}
	all := NewSummary()
	for _, file := range summaries {
		s, err := ReadSummary(file)
		if err != nil {
			return nil, err
		}
		if all.Add(s); cfg.Shard.Of == 1 && cfg.Slice > 0 {
			all.Processes = append(all.Processes, &Summary{Shards: s.Shards, Counts: s.Counts, Highest: s.Highest, Waits: s.Waits, Upsets: s.Upsets})
		}
	}
	return all, nil
}

func runChild(cmd *exec.Cmd, staged func(), start func() (time.Time, error)) error {
	runtime.LockOSThread() // see cluster.Adopt
	defer runtime.UnlockOSThread()
	cluster.Adopt(cmd)
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, cmd.Start()); err != nil {
		return err
	}
	if lines := bufio.NewScanner(out); lines.Scan() && lines.Text() == readyLine {
		staged()
		if at, err := start(); err == nil {
			fmt.Fprintln(in, at.UnixNano())
		}
	}
	in.Close()
	return cmd.Wait()
}

// LaptopsPerDisk returns how many should share a database, on a machine whose laptops make so many edits a second.
// With one each, every edit is a sync, and one real disk soon has a queue that no real laptop would see.
func LaptopsPerDisk(rate float64) int {
	if rate > 1000 {
		return 1000
	}
	return 1
}

// CommitEvery returns the pace at which a machine's shared databases together ask no more of its one disk than it can
// do without a queue, or 0 if their own will do.
func CommitEvery(rate float64, laptops, laptopsPerDisk int) time.Duration {
	const syncs, quickest, slowest = 5000, 4 * time.Millisecond, 20 * time.Millisecond
	pace := time.Duration(laptops/laptopsPerDisk) * time.Second / syncs
	if rate <= syncs || laptopsPerDisk == 1 {
		return 0
	}
	return min(max(pace, quickest), slowest)
}

// Processes returns how many it takes to play so many laptops. Each has a socket, and each disk two files. A small
// heap also keeps the collector's pauses out of the waits.
func Processes(laptops, laptopsPerDisk int) int {
	const most = 5500
	fit := min(most, max(1, (fileLimit()*9/10-300)*laptopsPerDisk/(laptopsPerDisk+2)))
	return max(1, (laptops+fit-1)/fit)
}
