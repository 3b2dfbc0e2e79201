package table

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/stetsync/stet/internal/lab/load"
)

// The files in a machine's folder.
const (
	watchFile   = "watch.txt" // from bench/watch.sh
	summaryFile = "summary.json.gz"
)

// A machine is what one has left of a run.
type machine struct {
	name, role string
	readings   []reading
	load       *load.Summary // nil if it had no laptops, or they never finished
}

// A reading is the kernel's counters at a Unix time.
type reading struct {
	at  float64
	use use
}

// A use is the seconds that cores have spent in each way, and the bytes that have reached the disks.
type use struct{ computing, sending, disk, stolen, idle, written float64 }

func (u use) total() float64 { return u.computing + u.sending + u.disk + u.stolen + u.idle }

// plus returns u with so many times v added.
func (u use) plus(v use, times float64) use {
	return use{u.computing + times*v.computing, u.sending + times*v.sending, u.disk + times*v.disk, u.stolen + times*v.stolen, u.idle + times*v.idle, u.written + times*v.written}
}

func readMachine(dir string) (*machine, error) {
	m := &machine{name: filepath.Base(filepath.Clean(dir))}
	f, err := os.Open(filepath.Join(dir, watchFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	for lines.Scan() {
		const tick, sector = 0.01, 512 // seconds, in /proc/stat; bytes
		var role string
		var at, user, nice, system, idle, disk, irq, softirq, stolen, guest, niceGuest, sectors float64
		fields, _ := fmt.Sscan(strings.Trim(lines.Text(), "\x00"), &at, &role, &user, &nice, &system, &idle, &disk, &irq, &softirq, &stolen, &guest, &niceGuest, &sectors)
		if fields >= 11 { // or else a power cut has torn it
			m.role = role
			ticks := use{computing: user + nice, sending: system + irq + softirq, disk: disk, stolen: stolen, idle: idle}
			m.readings = append(m.readings, reading{at, use{written: sectors * sector}.plus(ticks, tick)})
		}
	}
	if err := lines.Err(); err != nil || len(m.readings) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has no readings of bench/watch.sh", f.Name()), err)
	}
	if m.load, err = load.ReadSummary(filepath.Join(dir, summaryFile)); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return m, err
}

// during adds up the stretches between readings that counts accepts, and returns how long those were.
func (m *machine) during(counts func(from, to float64) bool) (u use, seconds float64) {
	for i := 1; i < len(m.readings); i++ {
		a, b := m.readings[i-1], m.readings[i]
		if restarted := b.use.total() < a.use.total() || b.use.written < a.use.written; !restarted && counts(a.at, b.at) {
			u, seconds = u.plus(b.use, 1).plus(a.use, -1), seconds+b.at-a.at
		}
	}
	return u, seconds
}

// between accepts the stretches whose middles are between two Unix times.
func between(start, end float64) func(from, to float64) bool {
	return func(from, to float64) bool { return (from+to)/2 >= start && (from+to)/2 <= end }
}
