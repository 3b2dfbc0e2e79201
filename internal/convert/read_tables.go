package convert

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html"
)

// arrangeRows puts a table's groups of rows as a browser shows them: the head first, and the foot last. No cell reaches beyond
// its group, and one that spans 0 rows reaches to its end.
func arrangeRows(table *html.Node) {
	elements := func(parent *html.Node) []*html.Node {
		return slices.DeleteFunc(slices.Collect(parent.ChildNodes()), func(n *html.Node) bool { return n.Type != html.ElementNode })
	}
	first := map[string]*html.Node{}
	for _, group := range slices.Backward(elements(table)) {
		first[group.Data] = group
		rows := elements(group)
		for i, row := range rows {
			for cell := range row.ChildNodes() {
				for k, a := range cell.Attr {
					if n, err := strconv.Atoi(strings.TrimSpace(a.Val)); a.Key == "rowspan" && err == nil && (n == 0 || n > len(rows)-i) {
						cell.Attr[k].Val = strconv.Itoa(len(rows) - i)
					}
				}
			}
		}
	}
	if head := first["thead"]; head != nil {
		table.RemoveChild(head)
		table.InsertBefore(head, table.FirstChild)
	}
	if foot := first["tfoot"]; foot != nil {
		table.RemoveChild(foot)
		table.AppendChild(foot)
	}
}
