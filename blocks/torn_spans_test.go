package blocks

import "testing"

func TestASpanOverARowWithNoCellsIsNotCountedAgain(t *testing.T) {
	tall := New("tableCell", New("paragraph", Text("a"))).Set("rowspan", float64(2))
	text, err := Write(New("doc", New("table", New("tableRow", tall), New("tableRow"))))
	if err != nil {
		t.Fatal(err)
	}
	tables := StoredTables(text)
	if changes := append(tables[0].RecountSpans(tables), tables[0].CountSpans(tables, tables)...); len(changes) > 0 {
		t.Errorf("a table that nobody has changed gets %v", changes)
	}
}
