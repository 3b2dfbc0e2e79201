package versions

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A seat is where a block is in tables: the ids of its table, row and column, and then those of any table in that cell. Each has
// the ones before it in front, so that it names one thing in the whole text. An end marker's stops at what it ends.
type seat []string

const (
	tableLevel = iota
	rowLevel
	cellLevel
	levels
)

func pathOf(marker delta.Attributes) []string {
	return strings.Split(strings.Trim(marker.Get("in", ""), `"`), "/")
}

func isEnd(block delta.Delta) bool { return block[0].Attributes.Get("end", "") != "" }

func seatOf(block delta.Delta) (s seat) {
	if block[0].Insert[0] != '\n' {
		return nil
	}
	name := ""
	for _, step := range pathOf(block[0].Attributes) {
		if typ, id, _ := strings.Cut(step, ":"); typ == "table" || len(s)%levels != tableLevel {
			name += "/" + id
			s = append(s, name)
		}
	}
	return s
}

// last returns the name of the innermost thing, or "" outside of tables.
func (s seat) last() string {
	if len(s) == 0 {
		return ""
	}
	return s[len(s)-1]
}

// shares returns how many things two blocks are both in.
func (s seat) shares(other seat) (n int) {
	for n < min(len(s), len(other)) && s[n] == other[n] {
		n++
	}
	return n
}

// column names the column of the cell at an index.
func (s seat) column(cell int) string { return s[cell-cellLevel] + ":" + s[cell][len(s[cell-1]):] }

// A seating is the tables of one reading.
type seating struct {
	seats []seat              // of each block
	has   map[string]bool     // each table, row and cell
	rows  map[string][]string // of each table, in order
	spans map[string][2]string
}

func seatingOf(all []delta.Delta) seating {
	l := seating{seats: make([]seat, len(all)), has: map[string]bool{}, rows: map[string][]string{}, spans: map[string][2]string{}}
	for i, block := range all {
		l.seats[i] = seatOf(block)
		for k, name := range l.seats[i] {
			if l.has[name] {
				continue
			}
			switch l.has[name] = true; k % levels {
			case rowLevel:
				l.rows[l.seats[i][k-1]] = append(l.rows[l.seats[i][k-1]], name)
			case cellLevel:
				own, marks := "in."+name[strings.LastIndexByte(name, '/')+1:], block[0].Attributes
				if spans := [2]string{marks.Get(own+".rowspan", ""), marks.Get(own+".colspan", "")}; spans != [2]string{} {
					l.spans[name] = spans
				}
			}
		}
	}
	return l
}

// isInOwnTable reports whether a block is in a table that the other reading lacks. Its ids then say nothing.
func (s seat) isInOwnTable(other seating) bool {
	i := slices.IndexFunc(s, func(name string) bool { return !other.has[name] })
	return i >= 0 && i%levels == tableLevel
}
