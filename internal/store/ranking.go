package store

import (
	"cmp"
	"context"
	"slices"
)

// A Ranker is a Store that knows which of its logs are the largest without reading any.
type Ranker interface {
	Largest(ctx context.Context, kind Kind, most int) (Ranking, error)
}

// A Ranking is the largest logs of one kind.
type Ranking struct {
	Logs  []Sized // the largest first
	Total int     // how many logs of that kind there are
}

// A Sized is the name of a log, and the bytes that it holds.
type Sized struct {
	Name  string
	Bytes int
}

// Keep sorts the logs, and drops all but so many.
func (r *Ranking) Keep(most int) {
	slices.SortFunc(r.Logs, func(a, b Sized) int { return cmp.Or(b.Bytes-a.Bytes, cmp.Compare(a.Name, b.Name)) })
	r.Logs = r.Logs[:min(len(r.Logs), most)]
}

// Largest implements Ranker.
func (m *Memory) Largest(ctx context.Context, kind Kind, most int) (r Ranking, err error) {
	m.mu.Lock()
	defer m.answer(ctx)
	for log, records := range m.logs {
		if log.Kind != kind {
			continue
		}
		sized := Sized{Name: log.Name}
		for _, record := range records {
			sized.Bytes += len(record.Data)
		}
		r.Logs = append(r.Logs, sized)
	}
	r.Total = len(r.Logs)
	r.Keep(most)
	return r, ctx.Err()
}
