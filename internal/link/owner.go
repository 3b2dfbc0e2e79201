package link

import "github.com/stetsync/stet/internal/wire"

// OwnersTopic is where a NewOwner is announced. A relay that misses it finds the owner in the partition's log, only later.
const OwnersTopic = "owners"

// A NewOwner has just fenced the last owner of a partition.
type NewOwner struct {
	Partition int
	Addr      string
	Epoch     uint64 // the number of its first record
}

// Encode returns the announcement.
func (o NewOwner) Encode() []byte {
	var w wire.Writer
	w.Int(o.Partition)
	w.Text(o.Addr)
	w.Uint(o.Epoch)
	return w
}

// DecodeNewOwner is the inverse of Encode.
func DecodeNewOwner(data []byte) (NewOwner, error) {
	r := wire.Reader{Rest: data}
	o := NewOwner{r.Int(), r.Text(), r.Uint()}
	return o, r.Done()
}
