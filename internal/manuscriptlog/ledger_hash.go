package manuscriptlog

import (
	"crypto/sha256"
	"sync"

	"github.com/stetsync/stet/internal/wire"
)

// A LedgerHash identifies a ledger. The service attests it with every delivery, and checks an offered ledger against it.
// Laptops of every release must come to the same ledger, so neither this nor Ledger.Apply may ever change.
type LedgerHash [sha256.Size]byte

// Hash returns the ledger's hash.
func (l *Ledger) Hash() LedgerHash { return new(Hasher).Hash(l) }

// membersPerBlock is how many members are hashed together.
const membersPerBlock = 64

// A Hasher hashes one ledger again and again, and skips the members that have not changed.
type Hasher struct {
	blocks   []LedgerHash // of the members; zero where one is out of date
	receipts LedgerHash   // likewise
}

// A hashSpace is where ledgers are encoded to be hashed. Manuscripts share it, so that it stays in the processor's cache.
type hashSpace struct {
	codec  ledgerCodec
	column [1]wire.Writer
	rest   Ledger
}

var hashSpaces = sync.Pool{New: func() any { return new(hashSpace) }}

// Note must be told each entry that the ledger applies.
func (h *Hasher) Note(e *Entry) {
	if len(e.Receipts) > 0 || !e.Kind.InStream() {
		h.receipts = LedgerHash{}
	}
	if block := e.Member / membersPerBlock; !e.Kind.InStream() {
		clear(h.blocks)
	} else if block < len(h.blocks) {
		h.blocks[block] = LedgerHash{}
	}
}

// Hash returns the ledger's hash: that of its encoding without the details, receipts and members, followed by the hashes of those.
func (h *Hasher) Hash(l *Ledger) LedgerHash {
	space := hashSpaces.Get().(*hashSpace)
	defer hashSpaces.Put(space)
	n := (len(l.Members) + membersPerBlock - 1) / membersPerBlock
	if len(h.blocks) != n {
		h.blocks = make([]LedgerHash, n)
	}
	for i := range h.blocks {
		if h.blocks[i] == (LedgerHash{}) {
			block := l.Members[i*membersPerBlock : min(len(l.Members), (i+1)*membersPerBlock)]
			h.blocks[i] = space.sum(func(c *ledgerCodec) { rows(c, &block, membersPerBlock, c.member) })
		}
	}
	if l.hasReceipts() && h.receipts == (LedgerHash{}) {
		h.receipts = space.sum(func(c *ledgerCodec) { c.receipts(l) })
	}
	rest := &space.rest
	*rest = *l
	rest.Members, rest.Receipts, rest.minor, rest.Details = nil, nil, nil, nil
	return space.sum(func(c *ledgerCodec) {
		c.ledger(rest)
		if l.Details != nil {
			c.out[0].Bytes(l.Details.Sum()) // with its length, so that it cannot pass for one of the others
		}
		if l.hasReceipts() {
			c.out[0].Raw(h.receipts[:])
		}
		for i := range h.blocks {
			c.out[0].Raw(h.blocks[i][:])
		}
	})
}

// sum hashes what write encodes, in one column and without compression.
func (s *hashSpace) sum(write func(*ledgerCodec)) LedgerHash {
	s.column[0] = s.column[0][:0]
	c := &s.codec
	*c = ledgerCodec{out: s.column[:], randomOut: c.randomOut[:0]}
	write(c)
	c.out[0].Raw(c.randomOut)
	c.out[0].Fixed(uint64(len(c.randomOut)))
	return sha256.Sum256(c.out[0])
}
