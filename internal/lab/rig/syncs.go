//go:build unix

package rig

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/stetsync/stet/internal/cluster"
)

// StallSyncs holds up every sync of a running process's files, until ReleaseSyncs. All else that it does goes on. It needs strace.
func (p *Process) StallSyncs() error {
	const syncs = "fsync,fdatasync"
	run := p.current.Load()
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "trace="+syncs, "-e", "inject="+syncs+":delay_enter=600s", "-p", fmt.Sprint(run.Process.Pid))
	cluster.Adopt(tracer)
	said, err := tracer.StderrPipe()
	if err != nil {
		return err
	}
	if err := tracer.Start(); err != nil {
		return err
	}
	run.tracer.Store(tracer)
	if line, _ := bufio.NewReader(said).ReadString('\n'); !strings.Contains(line, " attached") {
		return fmt.Errorf("cannot stall the syncs of %s: %s", p.Name, line)
	}
	return nil
}

// ReleaseSyncs undoes StallSyncs, if that has been called.
func (p *Process) ReleaseSyncs() {
	if tracer := p.current.Load().tracer.Swap(nil); tracer != nil {
		tracer.Process.Kill()
		tracer.Wait()
	}
}
