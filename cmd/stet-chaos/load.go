//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// A load is a run of stet load beside the fleet. Its laptops are never killed, and it checks them by itself.
type load struct {
	cmd               *exec.Cmd
	out               bytes.Buffer
	reads             string
	manuscripts, size int // of its readings, once it has ended
}

func (o *options) startLoad(c *cluster, lasts time.Duration) (*load, error) {
	token, err := o.token()
	if err != nil || o.loadRate == 0 {
		return new(load), err
	}
	l := &load{reads: c.path("load-reads.jsonl"), manuscripts: max(4, o.loadRate/20)}
	l.cmd = exec.CommandContext(c.ctx, o.stet, strings.Fields(fmt.Sprintf(
		"load --quiet --servers %s --token %s --seed %d --rate %d --docs %d --laptops %d --duration %v --patience %v "+
			"--full 0 --away 0 --absent 0.1 --open-rate 0 --laptops-per-disk 50",
		strings.Join(o.servers, ","), token, o.seed, o.loadRate, l.manuscripts, 3*l.manuscripts, lasts, patience))...)
	l.cmd.Args = append(l.cmd.Args, "--data", c.dir, "--reads", l.reads)
	l.cmd.Stdout, l.cmd.Stderr, l.cmd.SysProcAttr = &l.out, &l.out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return l, l.cmd.Start()
}

func (l *load) wait(w io.Writer) error {
	if l.cmd == nil {
		return nil
	}
	if err := l.cmd.Wait(); err != nil {
		return fmt.Errorf("stet load: %w\n%s", err, &l.out)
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
	fmt.Fprintf(w, "stet load: %s", &l.out)
	return err
}
