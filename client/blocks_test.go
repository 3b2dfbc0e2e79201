package client_test

import (
	"testing"

	"github.com/stetsync/stet/blocks"
)

func TestEmptyRowsThatTwoLaptopsAddOfflineAreBothKept(t *testing.T) {
	s, ann := writtenNovel(t)
	emptyRow := func() *blocks.Node {
		return blocks.New("tableRow", blocks.New("tableCell", blocks.New("paragraph")), blocks.New("tableCell", blocks.New("paragraph")))
	}
	check(t, ann.EditTree(func(doc *blocks.Node) error {
		doc.Content = append([]*blocks.Node{blocks.New("table", emptyRow())}, doc.Content...)
		return nil
	}), ann.WaitSaved(s.Ctx))
	ben := s.join("ben")
	check(t, ben.WaitSynced(s.Ctx))
	both := []*novelLaptop{ann, ben}
	for _, writer := range both {
		writer.laptop.SetOffline(true)
		check(t, writer.EditTree(func(doc *blocks.Node) error {
			doc.Content[0].Content = append(doc.Content[0].Content, emptyRow())
			return nil
		}))
	}
	for _, writer := range both {
		writer.laptop.SetOffline(false)
		check(t, writer.WaitSaved(s.Ctx))
	}
	rows := ben.Tree().Content[0].Content
	if len(rows) != 3 {
		t.Errorf("the table has %d rows", len(rows))
	}
	for i, row := range rows {
		if len(row.Content) != 2 || len(row.Content[0].Content) != 1 {
			t.Errorf("row %d has %d cells, and the first %d paragraphs", i, len(row.Content), len(row.Content[0].Content))
		}
	}
}
