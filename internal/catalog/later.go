package catalog

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// An owner tends only the manuscripts that it has in memory. Some need a cut that must wait for days: until a recovery ends, or
// until the next backup releases a backup point. It notes their names in a list, and lets them go.

// A Deferral names manuscripts that their owner must look at again.
type Deferral struct {
	Until uint64 // the id of the backup point that must be released first, AfterRecovery, or AfterTime plus a time
	Names []string
}

// AfterRecovery is no backup point's id. It defers manuscripts until the cluster is in no recovery.
const AfterRecovery = 1

// AfterTime is beyond every backup point's id. Added to a Unix time, it defers manuscripts until then.
const AfterTime = 1 << 63

const (
	laterPrefix    = "later "
	namesPerRecord = 1000
)

func laterLog(partition int) store.Log {
	return store.Log{Kind: store.Setting, Name: laterPrefix + strconv.Itoa(partition)}
}

func isLater(setting store.Log) bool { return strings.HasPrefix(setting.Name, laterPrefix) }

// ReadDeferrals returns a partition's list, and where it ends. A name may be in it several times.
func ReadDeferrals(ctx context.Context, s store.Store, partition int) (list []Deferral, end store.Pos, err error) {
	records, err := s.Read(ctx, laterLog(partition), 0)
	for _, record := range records {
		d, err := decodeDeferral(record.Data)
		if err != nil {
			return nil, end, err
		}
		list, end = append(list, d), record.Pos
	}
	return list, end, err
}

func (d Deferral) encode() []byte {
	w := wire.Writer{wire.Version}
	w.Uint(d.Until)
	w.Int(len(d.Names))
	for _, name := range d.Names {
		w.Text(name)
	}
	return w
}

func decodeDeferral(b []byte) (Deferral, error) {
	r := wire.Reader{Rest: b}
	if err := r.Version(); err != nil {
		return Deferral{}, err
	}
	d := Deferral{Until: r.Uint(), Names: wire.List(&r, r.Text)}
	return d, r.Done()
}

// AppendDeferrals adds to a partition's list, if that still ends where it did.
func AppendDeferrals(ctx context.Context, s store.Store, partition int, end store.Pos, list []Deferral) (_ store.Pos, err error) {
	for _, d := range list {
		for names := range slices.Chunk(d.Names, namesPerRecord) {
			if end, err = s.Append(ctx, laterLog(partition), end, Deferral{d.Until, names}.encode()); err != nil {
				return end, err
			}
		}
	}
	return end, nil
}

// ReplaceDeferrals is AppendDeferrals, but then discards all that the list had before.
func ReplaceDeferrals(ctx context.Context, s store.Store, partition int, end store.Pos, list []Deferral) (store.Pos, error) {
	start, err := s.Append(ctx, laterLog(partition), end, Deferral{}.encode())
	if err == nil {
		end, err = AppendDeferrals(ctx, s, partition, start, list)
	}
	if err == nil {
		err = s.Trim(ctx, laterLog(partition), start.Number, end)
	}
	return end, err
}
