package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
)

// A stamp says where a file started. It has one of these forms:
//
//	DIGEST.iN.ID   a file's: its text, how many imports the manuscript had had, and the ID of its versions.File
//	DIGEST.iN      an ETag, if the bare digest might be taken for an earlier file's
//	DIGEST         any other ETag, and a file of release 1.0 or 1.1
//	DIGEST.N       a file of release 1.1
//	N              the ID of a version, which the sender has chosen
//	*              the sender wants the file's text, whatever the manuscript has
//
// Only imports beyond the Nth can have been of a file with that stamp. So a ledger that has forgotten none of those knows them all.
type stamp string

const anyVersion stamp = "*"

func stampOf(f versions.File) stamp {
	return stamp(fmt.Sprintf("%s.i%d.%016x", f.Digest, f.Imports, f.ID))
}

func (s stamp) part(i int) string { return append(strings.SplitN(string(s), ".", 3), "", "")[i] }

func (s stamp) digest() string { return s.part(0) }

// imports returns N, if the stamp has it.
func (s stamp) imports() (n uint64, known bool) {
	digits, known := strings.CutPrefix(s.part(1), "i")
	n, _ = strconv.ParseUint(digits, 10, 64)
	return n, known
}

// file returns the ID, or 0.
func (s stamp) file() uint64 {
	id, _ := strconv.ParseUint(s.part(2), 16, 64)
	return id
}

// version returns the ID of a version, if the stamp is one.
func (s stamp) version() (id int, is bool) {
	id, err := strconv.Atoi(string(s))
	return id, err == nil && len(s) < 10
}

// key stands for the stamp in receipts. A file that has none may start the next manuscript of a name afresh.
func (s stamp) key(l *manuscriptlog.Ledger) uint64 {
	if s == "" {
		return hashOf(l.Erasures)
	}
	return hashOf(s)
}

// keyFor is key, but tells the imports that were only suggested from the rest.
func (s stamp) keyFor(l *manuscriptlog.Ledger, suggested bool) uint64 {
	if suggested {
		return hashOf(s.key(l), "suggested")
	}
	return s.key(l)
}

// receipts returns those of the imports that were made under the stamp, oldest first.
func (s stamp) receipts(l *manuscriptlog.Ledger) []manuscriptlog.Receipt {
	key, suggested := s.key(l), s.keyFor(l, true)
	return slices.DeleteFunc(slices.Clone(l.Receipts), func(r manuscriptlog.Receipt) bool { return r.Stamp != key && r.Stamp != suggested })
}

// afresh returns a stamp for the same text and File, under which nothing has been imported.
func (s stamp) afresh(digest string, l *manuscriptlog.Ledger) stamp {
	for n := l.Imports; ; n++ { // a restore may have taken the count back
		fresh := stamp(strings.TrimSuffix(fmt.Sprintf("%s.i%d.%s", digest, n, s.part(2)), "."))
		if len(fresh.receipts(l)) == 0 {
			return fresh
		}
	}
}

// hashOf is never 0.
func hashOf(values ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, values...))
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}
