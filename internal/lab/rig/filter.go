//go:build unix

package rig

// The network of a rig with DropPackets. Each process runs under a group id of its own. The kernel marks a connection with
// that of whoever dialled, so a rule can name both ends though all have loopback addresses.

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

const maxFiltered = 200 // processes

type filter struct {
	mu        sync.Mutex
	processes []*Process // the one at i has the group id i+1
}

func newFilter() (*filter, error) {
	rules := "table inet rig {\n chain cuts { type filter hook input priority 0; }\n chain who { type filter hook output priority 0;\n"
	for id := 1; id <= maxFiltered; id++ {
		rules += fmt.Sprintf("ct state new meta skgid %d ct mark set %d\n", id, id)
	}
	return new(filter), nft(rules + "}\n}\n")
}

func (f *filter) groupOf(p *Process) uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.processes, p) {
		f.processes = append(f.processes, p)
	}
	return uint32(slices.Index(f.processes, p) + 1)
}

// apply replaces the rules, in one step, by those for some cuts.
func (f *filter) apply(cuts cuts) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var rules strings.Builder
	rules.WriteString("flush chain inet rig cuts\n")
	for i, caller := range f.processes {
		for _, callee := range f.processes {
			host, _, err := net.SplitHostPort(callee.HTTP)
			if err != nil {
				continue // it is no node
			}
			for _, port := range append([]string{webPort}, StorePorts...) {
				if cuts.block(route{caller.Name, callee.Name, port}) {
					fmt.Fprintf(&rules, "add rule inet rig cuts ct mark %d ct direction original ip daddr %s tcp dport %s drop\n", i+1, host, port)
				}
				if cuts.block(route{callee.Name, caller.Name, port}) {
					fmt.Fprintf(&rules, "add rule inet rig cuts ct mark %d ct direction reply ip saddr %s tcp sport %s drop\n", i+1, host, port)
				}
			}
		}
	}
	return nft(rules.String())
}

func nft(rules string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(rules)
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, said)
	}
	return nil
}
