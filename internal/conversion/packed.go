package conversion

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/wire"
)

// A packedText is a Delta on its way to or from a child process. A Delta repeats its marks on each piece of text, and
// shares their memory. So this writes each mark once, and each list of marks once.
type packedText delta.Delta

func texts(all ...delta.Delta) (packed []packedText) {
	for _, d := range all {
		packed = append(packed, packedText(d))
	}
	return packed
}

func (w work) text(i int) delta.Delta { return delta.Delta(w.Texts[i]) }

// GobEncode writes a table of marks, a table of lists of their numbers, and the ops with the numbers of their lists.
func (p packedText) GobEncode() ([]byte, error) {
	var marks, lists, ops, list wire.Writer
	markNumbers, listNumbers := map[delta.Attribute]int{}, map[string]int{}
	for _, op := range p {
		list = list[:0]
		list.Int(len(op.Attributes))
		for _, a := range op.Attributes {
			number, known := markNumbers[a]
			if !known {
				number = len(markNumbers)
				markNumbers[a] = number
				marks.Text(a.Type)
				marks.Text(a.Name)
				marks.Text(a.Value)
			}
			list.Int(number)
		}
		number, known := listNumbers[string(list)]
		if !known {
			number = len(listNumbers)
			listNumbers[string(list)] = number
			lists.Raw(list)
		}
		ops.Text(op.Insert)
		ops.Int(op.Retain)
		ops.Int(op.Delete)
		ops.Int(number)
	}
	var w wire.Writer
	w.Int(len(markNumbers))
	w.Raw(marks)
	w.Int(len(listNumbers))
	w.Raw(lists)
	w.Int(len(p))
	w.Raw(ops)
	return w, nil
}

// GobDecode trusts its bytes, which this binary has written.
func (p *packedText) GobDecode(data []byte) error {
	r := &wire.Reader{Rest: data}
	marks := make([]delta.Attribute, r.Int())
	for i := range marks {
		marks[i] = delta.Attribute{Type: r.Text(), Name: r.Text(), Value: r.Text()}
	}
	lists := make([]delta.Attributes, r.Int())
	for i := range lists {
		if n := r.Int(); n > 0 {
			lists[i] = make(delta.Attributes, n)
		}
		for j := range lists[i] {
			lists[i][j] = marks[r.Int()]
		}
	}
	*p = nil
	for range r.Int() {
		*p = append(*p, delta.Op{Insert: r.Text(), Retain: r.Int(), Delete: r.Int(), Attributes: lists[r.Int()]})
	}
	return r.Done()
}

// A packedDocument crosses without its Tree, which only a child may build.
type packedDocument struct {
	Text packedText
	Rest document.Document
}

func pack(d *document.Document) packedDocument {
	p := packedDocument{packedText(d.Text), *d}
	p.Rest.Text, p.Rest.Tree = nil, nil
	return p
}

func (p packedDocument) unpack() *document.Document {
	p.Rest.Text = delta.Delta(p.Text)
	return &p.Rest
}

func (p packedDocument) unpackWithTree() *document.Document {
	d := p.unpack()
	d.Tree = blocks.Read(d.Text)
	return d
}

// A file's bytes and its images are bulky, to package confine.

func (w *work) Detach() [][]byte         { return detach(&w.Bytes, &w.File.Rest) }
func (w *work) Attach(blobs [][]byte)    { attach(&w.Bytes, &w.File.Rest, blobs) }
func (o *outcome) Detach() [][]byte      { return detach(&o.Bytes, &o.File.Rest) }
func (o *outcome) Attach(blobs [][]byte) { attach(&o.Bytes, &o.File.Rest, blobs) }

// detach returns the bytes, and then each image's source and data.
func detach(bytes *[]byte, d *document.Document) [][]byte {
	blobs := [][]byte{*bytes}
	for src, data := range d.Images {
		blobs = append(blobs, []byte(src), data)
	}
	*bytes, d.Images = nil, nil
	return blobs
}

func attach(bytes *[]byte, d *document.Document, blobs [][]byte) {
	*bytes, d.Images = blobs[0], map[string][]byte{}
	for image := range slices.Chunk(blobs[1:], 2) {
		d.Images[string(image[0])] = image[1]
	}
}
