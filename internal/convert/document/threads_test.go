package document

import (
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
)

func FuzzExportedComments(f *testing.F) {
	f.Add(ExportedCommentsOf("book", []Thread{{ID: "a", Remarks: []Remark{{By: "ann", Text: "Why?"}}}}).Encode())
	f.Fuzz(func(t *testing.T, encoded string) {
		file := New(delta.Delta{{Insert: "Words."}})
		file.Exported = DecodeExportedComments(encoded)
		file.MatchThreads(nil, file.Tree)
		if written := file.Exported.Encode(); DecodeExportedComments(written).Encode() != written {
			t.Errorf("%+v does not read back", file.Exported)
		}
	})
}

func TestOfLikeCommentsOnLikeWordsTheOneThatAFileKeepsIsKnownByItsPlace(t *testing.T) {
	commented := func(ids ...string) *Document {
		var text delta.Builder
		var threads []Thread
		for i, id := range ids {
			var marks delta.Attributes
			if id != "" {
				marks = delta.Attributes{{Type: "comment", Name: id, Value: "true"}}
				threads = append(threads, Thread{ID: id, Remarks: []Remark{{By: "ann", Text: "John?", At: time.Unix(6000, 0)}}})
			}
			text.Insert("\nThen ", nil).Insert("Jon", marks).Insert([]string{" woke.", " ate.", " left."}[i], nil)
		}
		d := New(text.Delta())
		d.Threads = threads
		return d
	}
	manuscript := commented("0", "1", "2")
	for _, kept := range [][]string{{"", "x1", ""}, {"", "x1", "x2"}, {"x0", "", "x2"}, {"x0", "x1", "x2"}} {
		file, before := commented(kept...), commented(kept...)
		file.Exported = ExportedCommentsOf("book", manuscript.Threads)
		file.MatchThreads(manuscript.Threads, manuscript.Tree)
		for i, thread := range file.Threads {
			if "x"+thread.ID != before.Threads[i].ID {
				t.Errorf("of %q, %s is taken for %s", kept, before.Threads[i].ID, thread.ID)
			}
		}
	}
}
