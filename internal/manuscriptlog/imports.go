package manuscriptlog

import "path"

// Importer is the name of each laptop with which the API makes an import, after its token's subject.
const Importer = "(import)"

// ImportSilence is the seconds after which an import that is not connected is taken for dead. None runs for nearly so long.
const ImportSilence = 24 * 60 * 60

// IsImporter reports whether a member is one of those laptops, whatever its errand.
func (m *Member) IsImporter() bool { return path.Base(m.Name) == Importer }

// An import's Errand is a hash of its text, or one of these.
const (
	UnknownErrand = 0 // release 1.0 made it
	ThreadsErrand = 1 // it stores a file's comments, which are read once however often they are there
)

// IsImport reports whether the member is an import that could be made twice.
func (m *Member) IsImport() bool { return m.IsImporter() && m.Errand() != ThreadsErrand }

// LostImports returns the imports that have edited another log's text, with edits that this log lacks.
func (l *Ledger) LostImports(other *Ledger) (lost []Member) {
	for _, m := range other.Members {
		if m.IsImport() && m.Last.Tick > 0 && m.Last != l.Member(m.ID).Last {
			lost = append(lost, m)
		}
	}
	return lost
}

// AdoptedImports returns those that an archive's adoptions have brought back, since its last erasure.
func (a Archive) AdoptedImports() (imports []Member, _ error) {
	l, err := a.LedgerAt(a.Base)
	if err != nil {
		return nil, err
	}
	err = a.Each(a.Base, a.Last(), func(e *Entry) error {
		if e.Kind == Erase {
			imports = nil
		}
		if e.Kind != Adopt {
			return l.Apply(e)
		}
		before := l.Clone()
		err := l.Apply(e)
		imports = append(imports, before.LostImports(l)...)
		return err
	})
	return imports, err
}
