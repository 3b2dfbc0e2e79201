package text

import "slices"

// An Origin says what is certain of a visible character, compared with an earlier point of the log.
type Origin uint8

const (
	// InDoubt is any other character. Cuts have forgotten its age.
	InDoubt Origin = iota
	// Typed is one that was logged after the point.
	Typed
	// Old is one that was logged before it, and has stayed in its place.
	Old
	// OldNeighbour is Old, and so is the character before it. Nothing was between the two at that point.
	OldNeighbour
	// Displaced is one that was logged before the point, and may have been moved or brought back since.
	Displaced
	// DisplacedNeighbour is to Displaced as OldNeighbour is to Old.
	DisplacedNeighbour
)

// A Point is an earlier point of the log. Of a stamp whose writer has been forgotten, neither function is true.
type Point struct {
	Cut                uint32 // the newest at that point
	IsEarlier, IsLater func(Stamp) bool
}

// Origins returns that of each visible character. None is Old unless the point's cut is still kept: only its pin makes later cuts
// remember which characters it had, and where those were that have been deleted since.
func (d *Doc) Origins(p Point) []Origin {
	cut, isPinned := int32(p.Cut), slices.Contains(d.pins, p.Cut)
	isEarlier := func(s Stamp) bool { return s.Tick != 0 && p.IsEarlier(s) }
	mayBeLater := func(k keep) bool {
		return k.window >= cut && !isEarlier(Stamp{Cut: k.cut, Replica: k.replica, Tick: k.tick})
	}
	storedBefore, earlierSlots := map[*run]*run{}, map[slotName]bool{}
	var last *run
	for r := range d.all() {
		storedBefore[r], last = last, r
		if r.isSlot() {
			name := d.fate(r.fate).slot
			earlierSlots[name] = r.born < cut || isEarlier(name.stamp())
		}
	}
	hasStayed := func(r *run) bool {
		if holder := d.holder(r.format); holder != 0 {
			if name, _ := d.pieceOf(holder - 1); !earlierSlots[name] {
				return false
			}
		}
		return !d.fate(r.fate).keeps.any(mayBeLater)
	}

	origins := make([]Origin, 0, d.Len())
	last = nil
	for r := range d.shown() {
		old, neighbour := Old, OldNeighbour
		if !hasStayed(r) {
			old, neighbour = Displaced, DisplacedNeighbour
		}
		followsLast := last != nil && storedBefore[r] == last && d.holder(r.format) == d.holder(last.format)
		for i := range r.length {
			origin, stamp := InDoubt, r.stampAt(i)
			switch {
			case r.born > cut || stamp.Cut > p.Cut || stamp.Tick != 0 && p.IsLater(stamp):
				origin = Typed
			case isPinned && (r.born < cut || isEarlier(stamp)):
				origin = old
				if n := len(origins); n > 0 && (origins[n-1] == old || origins[n-1] == neighbour) && (i > 0 || followsLast) {
					origin = neighbour
				}
			}
			origins = append(origins, origin)
		}
		last = r
	}
	return origins
}
