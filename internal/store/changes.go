package store

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
)

// A ChangeQuery asks one group which of a partition's logs have been appended to or trimmed. Moments are indexes in the group's history.
type ChangeQuery struct {
	Group, Partition, Partitions int
	OfAll                        bool    // of every partition, and not of that one alone
	Since                        uint64  // the caller has all the records up to here; 0 if it has none
	After                        uint64  // Since for the first page, and then the Upto of the page before
	Seen                         History // the history that those indexes are from
}

// Changes is a page of the logs whose last change is after ChangeQuery.After, in the order of those changes.
// A log that changes again comes again, on a later page.
type Changes struct {
	Upto uint64 // how far the page goes
	More bool   // the group has gone further; a page may be empty and yet not the last
	Logs []Change
}

// A Change says which records a log holds, by their numbers, and which of them are new.
type Change struct {
	Log
	First uint64
	From  uint64 // the first that was appended after ChangeQuery.Since; End+1 if the log has only been trimmed
	End   uint64
	Bytes int // of the data from From to End
}

// Check returns an error if there can be no such group or partition.
func (q ChangeQuery) Check() error {
	if q.Partition < 0 || q.Partition >= q.Partitions || q.Group < 0 || q.Group >= 2*q.Partitions {
		return fmt.Errorf("store: %d partitions do not include partition %d and group %d", q.Partitions, q.Partition, q.Group)
	}
	return nil
}

// IsAbout reports whether a log of the group is among those that are asked about.
func (q ChangeQuery) IsAbout(log Log) bool {
	return q.OfAll || log.Partition(q.Partitions) == q.Partition
}

// Partition returns the partition whose owner looks after a log. For a log that is attached to a manuscript, that is
// the manuscript's. Only a partition's own log is sure to be in one of that partition's groups.
func (l Log) Partition(partitions int) int {
	if l.Kind == Partition {
		return l.Group(partitions)
	}
	manuscript, _, _ := strings.Cut(l.Name, "\x00")
	return PartitionOf(manuscript, partitions)
}

// PartitionOf returns the partition of a manuscript.
func PartitionOf(name string, partitions int) int {
	const slots = 4096
	h := fnv.New64a()
	h.Write([]byte(name))
	return int(h.Sum64()*0x9e3779b97f4a7c15>>32) % slots % partitions
}

// Changes implements Store.
func (m *Memory) Changes(ctx context.Context, q ChangeQuery) (Changes, error) {
	if err := cmp.Or(q.Check(), ctx.Err()); err != nil {
		return Changes{}, err
	}
	m.mu.Lock()
	defer m.answer(ctx)
	if !m.history().Includes(q.Seen) {
		return Changes{}, ErrConflict
	}
	changes := Changes{Upto: m.writes}
	for log, records := range m.logs {
		if m.changed[log] <= q.After || log.Group(q.Partitions) != q.Group || !q.IsAbout(log) {
			continue
		}
		end := m.last(log).Number
		c := Change{Log: log, First: records[0].Number, From: end + 1, End: end}
		for _, r := range slices.Backward(records) {
			if r.written > q.Since {
				c.From, c.Bytes = r.Number, c.Bytes+len(r.Data)
			}
		}
		changes.Logs = append(changes.Logs, c)
	}
	slices.SortFunc(changes.Logs, func(a, b Change) int { return cmp.Compare(m.changed[a.Log], m.changed[b.Log]) })
	return changes, nil
}

// FirstPage returns the records up to the one that brings their data to so many bytes.
func FirstPage(records []Record, bytes int) []Record {
	for i, r := range records {
		if bytes -= len(r.Data); bytes <= 0 {
			return records[:i+1]
		}
	}
	return records
}
