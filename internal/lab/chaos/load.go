//go:build linux

package chaos

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// A load is a run of stetlab load beside the fleet. Its laptops are never killed, and it checks them by itself.
type load struct {
	process           *node
	result            []byte // its last line
	log, reads        string
	manuscripts, size int // of its readings, once it has ended
}

// startLoad returns once the laptops are typing. They go on until wait is called.
func (o *options) startLoad(c *cluster) (*load, error) {
	token, err := o.token()
	if err != nil || o.loadRate == 0 {
		return new(load), err
	}
	p := &node{Name: "load", MayExit: true}
	l := &load{process: p, log: c.Log(p), reads: c.Path("load-reads.jsonl"), manuscripts: max(4, o.loadRate/20)}
	p.Command = append([]string{c.self, "load", "--data", c.Dir, "--secret-file", o.secretFile, "--reads", l.reads}, strings.Fields(fmt.Sprintf(
		"--quiet --piped --servers %s --token %s --seed %d --rate %d --docs %d --laptops %d --duration 24h --patience %v --end-within 0 "+
			"--full 0 --away 0 --absent 0.1 --open-rate 0 --laptops-per-disk 50",
		strings.Join(o.servers, ","), token, o.seed, o.loadRate, l.manuscripts, 3*l.manuscripts, patience))...)
	typing := make(chan struct{})
	p.OnLine = func(line []byte) {
		if l.result == nil {
			close(typing)
		}
		l.result = line
	}
	if c.Start(p); c.ctx.Err() != nil {
		return nil, c.ctx.Err()
	}
	select {
	case <-typing:
		return l, nil
	case <-p.Exited():
		return nil, fmt.Errorf("stetlab load did not start (%v); see %s", p.Wait(), l.log)
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

func (l *load) wait(w io.Writer) error {
	if l.process == nil {
		return nil
	}
	l.process.Stdin().Close()
	err := l.process.Wait()
	said, _ := os.ReadFile(l.log)
	if err != nil {
		return fmt.Errorf("stetlab load: %w\n%s%s", err, said, l.result)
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
	fmt.Fprintf(w, "stetlab load: %s%s", said, l.result)
	return err
}
