package text_test

import (
	"fmt"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A laptop edits text that the service has since deleted and compacted away.
func Example() {
	ann, bob := text.Author{Replica: 1}, text.Author{Replica: 2}
	service := text.New()
	log := func(edits []text.Edit, _ error) {
		for _, e := range edits {
			service.Apply(e)
		}
	}
	log(service.Insert(ann, 0, "The old fox."))
	service.Compact(nil)

	// Bob leaves with cut 1, and so pins it.
	laptop, _ := text.Load(service.Snapshot())
	late, _ := laptop.Insert(bob, 7, ", sly")

	log(service.Mark(ann, 4, 7, delta.Attribute{Type: "bold", Value: "true"}))
	log(service.Delete(ann, 0, 7))
	service.Compact([]uint32{1})
	fmt.Printf("%+v\n", service.Stats())

	log(late, nil)
	service.Compact(nil)
	fmt.Printf("%+v\n%v\n", service.Stats(), service.Delta())
	// Output:
	// {Live:5 Hidden:0 Slots:0 Tombstones:7 Roots:0 MarkRuns:1}
	// {Live:10 Hidden:0 Slots:0 Tombstones:0 Roots:0 MarkRuns:1}
	// [{"insert":", sly fox","attributes":{"bold":true}},{"insert":"."}]
}

func ExampleDoc_Watch() {
	doc, me := text.New(), text.Author{Replica: 1}
	doc.Insert(me, 0, "Hello")
	caret := doc.Cursor(5, text.Left)
	defer caret.Close()

	doc.Watch(func(patch delta.Delta) { fmt.Println(patch, caret.Pos(), doc.UTF16(caret.Pos())) })
	doc.Insert(me, 0, "🙂 ")
	doc.Delete(me, 3, 2)
	// Output:
	// [{"insert":"🙂 "}] 7 8
	// [{"retain":3},{"delete":2}] 5 6
}

func ExampleTypes() {
	me := text.Author{Replica: 1, Types: text.Types{"colour": {Grows: true}}}
	doc := text.New()
	doc.Edit(me, delta.Delta{{Insert: "red", Attributes: delta.Attributes{{Type: "colour", Value: `"#f00"`}}}})
	doc.Insert(me, 3, "der")
	fmt.Println(doc.Delta())
	// Output: [{"insert":"redder","attributes":{"colour":"#f00"}}]
}
