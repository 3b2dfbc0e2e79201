package versions

import (
	"context"
	"time"
)

// SweepUntilNext is Sweep, and returns when that next has anything to do, unless the log changes. The zero time means never.
func (l Log) SweepUntilNext(ctx context.Context, now time.Time) (time.Time, error) {
	if err := l.Sweep(ctx, now); err != nil {
		return time.Time{}, err
	}
	sum, err := l.Summary(ctx)
	return sum.expires, err
}
