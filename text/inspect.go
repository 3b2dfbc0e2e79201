package text

import (
	"cmp"
	"math"
)

// A Report explains a snapshot's bytes.
type Report struct {
	Version    int            `json:"version"`
	Bytes      int            `json:"bytes"`
	Framing    int            `json:"framing"` // bytes outside the columns: version, checksum and any padding
	Cut        uint32         `json:"cut"`
	Pins       []uint32       `json:"pins"`
	Era        uint32         `json:"era"`
	Digest     string         `json:"digest"`
	Live       int            `json:"live"`
	Hidden     int            `json:"hidden,omitempty"`
	Slots      int            `json:"slots,omitempty"`
	Tombstones int            `json:"tombstones"`
	Roots      int            `json:"roots"`
	MarkRuns   int            `json:"mark_runs"`
	Columns    []ColumnReport `json:"columns"`          // those that are not empty
	Layers     []LayerReport  `json:"layers,omitempty"` // of a shelf
}

// A ColumnReport gives one column's size before and after compression.
type ColumnReport struct {
	Name   string `json:"name"`
	Raw    int    `json:"raw"`
	Stored int    `json:"stored"`
}

var (
	columnNames = [colGroups]string{
		"counts", "header", "text", "events", "live length", "dead length", "born", "lag", "died", "near era", "near tick",
		"run replica", "run era", "run tick", "mark replica", "mark era", "mark tick",
	}
	groupNames = [groupColumns]string{"cut", "attr", "name", "since", "value"}
	fateNames  = [snapshotColumns - plainColumns]string{
		"live fate", "dead fate", "same run fate", "fate parts", "hide", "same run hide", "filling hide",
		"hide size", "run trail", "mark trail", "slot", "slot size", "slot cut", "slot replica", "slot era", "slot tick",
	}
)

// Inspect loads a snapshot or a shelf, and says what its bytes are spent on.
func Inspect(snapshot []byte) (Report, error) {
	if IsShelf(snapshot) {
		shelf, err := OpenShelf(snapshot)
		if err != nil {
			return Report{}, err
		}
		return shelf.inspect(), shelf.Verify(Effort{})
	}
	r, fated, err := unsealSnapshot(snapshot, math.MaxInt64)
	if err != nil {
		return Report{}, err
	}
	l := loader{reader: r, fated: fated}
	d, err := l.load()
	if err != nil {
		return Report{}, err
	}
	s := d.Stats()
	report := Report{
		Version:    int(snapshot[0] & 15),
		Bytes:      len(snapshot),
		Framing:    len(snapshot),
		Cut:        d.cut,
		Pins:       d.Pins(),
		Era:        d.clock.highest.Era,
		Digest:     d.digest.String(),
		Live:       s.Live,
		Hidden:     s.Hidden,
		Slots:      s.Slots,
		Tombstones: s.Tombstones,
		Roots:      s.Roots,
		MarkRuns:   s.MarkRuns,
	}
	for i, c := range r.columns {
		if c.raw > 0 {
			report.Columns = append(report.Columns, ColumnReport{l.columnName(i), c.raw, c.stored})
			report.Framing -= c.stored
		}
	}
	return report, nil
}

func (l *loader) columnName(i int) string {
	if len(l.columns) == 1 {
		return "all"
	} else if i < colGroups {
		return columnNames[i]
	} else if i >= plainColumns {
		return fateNames[i-plainColumns]
	}
	kind := (i - colGroups) / groupColumns
	name := groupNames[(i-colGroups)%groupColumns]
	if kind == groups-1 && len(l.kinds) > groups {
		return "other marks' " + name
	}
	return cmp.Or(l.kinds[kind], "move") + " " + name
}
