package versions

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// A File is what the service knows of a file that it has exported or imported, besides its text. The file's stamp names it.
// It lasts as long as the version that has that text.
type File struct {
	ID      uint64 // an export's is a hash of the rest; an import's is that of its laptop, and so of its receipt
	Digest  string // of its version
	Imports uint64 // the manuscript's count of them, when the file was given its stamp

	Comments string // which ones it has seen; see document.ExportedComments
	Labels   []byte // which block is which; see document.Document

	Import *FileImport // nil for an export
}

// A FileImport says how a File came in. It is stored before the import is made, and so is true only with the receipt.
type FileImport struct {
	Author string
	Time   time.Time
	Name   string // the file's, if the sender has said
	Named  string // the stamp that was written in it
	From   string // the stamp that it was imported under
	Result string // the digest of the text that it left, which is the File's unless it was merged with newer work

	// HasThreads means that the file says what its comments do. Those are stored by a later commit, in their own log, which
	// had ThreadImports imports before.
	HasThreads    bool
	ThreadImports uint64
}

// What one manuscript's files may take. Beyond that the oldest go, those of exports first.
const (
	maxFiles     = 2000
	maxFileBytes = 8 << 20
)

// Files returns all, oldest first.
func (s *Set) Files() []File { return slices.Clone(s.files) }

// File returns the one with an ID.
func (s *Set) File(id uint64) (File, bool) {
	if i := slices.IndexFunc(s.files, func(f File) bool { return f.ID == id }); i >= 0 {
		return s.files[i], true
	}
	return File{}, false
}

// AddFile stores one, unless that has been done, or its version is not there.
func (s *Set) AddFile(f File) {
	_, known := s.File(f.ID)
	if _, found := s.Find(f.Digest); known || !found {
		return
	}
	s.files = append(s.files, f)
	if s.filesFit(10) {
		return
	}
	for !s.filesFit(9) && len(s.files) > 1 { // dropping any takes a rewrite of the whole log, so it makes room for more
		export := slices.IndexFunc(s.files[:len(s.files)-1], func(f File) bool { return f.Import == nil })
		s.files, s.rewrite = slices.Delete(s.files, max(export, 0), max(export, 0)+1), true
	}
}

func (s *Set) filesFit(tenths int) bool {
	bytes := 0
	for _, f := range s.files {
		bytes += len(f.Comments) + len(f.Labels)
	}
	return len(s.files) <= maxFiles/10*tenths && bytes <= maxFileBytes/10*tenths
}

// dropOrphans erases the files whose versions have gone.
func (s *Set) dropOrphans() {
	kept := map[string]bool{}
	for _, v := range s.versions {
		kept[v.Digest] = true
	}
	s.files = slices.DeleteFunc(s.files, func(f File) bool { return !kept[f.Digest] })
}

func (f File) write(w *wire.Writer) {
	w.Fixed(f.ID)
	w.Text(f.Digest)
	w.Uint(f.Imports)
	w.Text(f.Comments)
	w.Bytes(f.Labels)
	if w.Bool(f.Import != nil); f.Import != nil {
		w.Text(f.Import.Author)
		writeTime(w, f.Import.Time)
		w.Text(f.Import.Name)
		w.Text(f.Import.Named)
		w.Text(f.Import.From)
		w.Text(f.Import.Result)
		w.Bool(f.Import.HasThreads)
		w.Uint(f.Import.ThreadImports)
	}
}

func readFile(r *wire.Reader) File {
	f := File{ID: r.Fixed(), Digest: r.Text(), Imports: r.Uint(), Comments: r.Text(), Labels: r.Bytes()}
	if r.Bool() {
		f.Import = &FileImport{
			Author: r.Text(), Time: readTime(r), Name: r.Text(), Named: r.Text(), From: r.Text(), Result: r.Text(),
			HasThreads: r.Bool(), ThreadImports: r.Uint(),
		}
	}
	return f
}
