//go:build linux

package chaos

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"

	"github.com/go-json-experiment/json/jsontext"
)

// A load is a run of stetlab load beside the fleet. Its laptops are never killed, and it checks them by itself.
type load struct {
	cmd               *exec.Cmd
	stop              io.Closer
	stdout            *bufio.Reader
	stderr            bytes.Buffer
	reads             string
	manuscripts, size int // of its readings, once it has ended
}

// startLoad returns once the laptops are typing. They go on until wait is called.
func (o *options) startLoad(c *cluster) (*load, error) {
	token, err := o.token()
	if err != nil || o.loadRate == 0 {
		return new(load), err
	}
	l := &load{reads: c.path("load-reads.jsonl"), manuscripts: max(4, o.loadRate/20)}
	l.cmd = exec.CommandContext(c.ctx, o.stet+"lab", strings.Fields(fmt.Sprintf(
		"load --quiet --piped --servers %s --token %s --seed %d --rate %d --docs %d --laptops %d --duration 24h --patience %v "+
			"--full 0 --away 0 --absent 0.1 --open-rate 0 --laptops-per-disk 50",
		strings.Join(o.servers, ","), token, o.seed, o.loadRate, l.manuscripts, 3*l.manuscripts, patience))...)
	l.cmd.Args = append(l.cmd.Args, "--data", c.dir, "--reads", l.reads)
	l.cmd.Stderr, l.cmd.SysProcAttr = &l.stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if l.stop, err = l.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	stdout, err := l.cmd.StdoutPipe()
	if err == nil {
		err = l.cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	l.stdout = bufio.NewReader(stdout)
	if _, err := l.stdout.ReadString('\n'); err != nil {
		return nil, fmt.Errorf("stetlab load did not start: %w\n%s", errors.Join(err, l.cmd.Wait()), &l.stderr)
	}
	return l, nil
}

func (l *load) wait(w io.Writer) error {
	if l.cmd == nil {
		return nil
	}
	l.stop.Close()
	result, err := io.ReadAll(l.stdout)
	if err = errors.Join(err, l.cmd.Wait()); err != nil {
		return fmt.Errorf("stetlab load: %w\n%s%s", err, &l.stderr, result)
	}
	reads, err := readLines[struct {
		Doc   string         `json:"doc"`
		Delta jsontext.Value `json:"delta"`
	}](l.reads)
	counted := map[string]bool{}
	for _, r := range reads {
		if !counted[r.Doc] {
			counted[r.Doc], l.size = true, l.size+len(r.Delta)
		}
	}
	fmt.Fprintf(w, "stetlab load: %s%s", &l.stderr, result)
	return err
}
