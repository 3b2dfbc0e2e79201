package delta_test

import (
	"fmt"

	"github.com/stetsync/stet/delta"
)

func ExampleBuilder() {
	bold := delta.Attributes{{Type: "bold", Value: "true"}}
	patch := new(delta.Builder).Retain(4, nil).Retain(3, bold).Insert("!", nil).Delta()
	fmt.Println(delta.Compose(delta.Delta{{Insert: "The end"}}, patch))
	// Output: [{"insert":"The "},{"insert":"end","attributes":{"bold":true}},{"insert":"!"}]
}

func ExampleDiff() {
	before := delta.Delta{{Insert: "The cat. The end."}}
	after := delta.Delta{{Insert: "The cat. The dog. The end."}}
	fmt.Println(delta.Diff(before, after))
	// Output: [{"retain":9},{"insert":"The dog. "}]
}

func ExampleInvert() {
	doc := delta.Delta{{Insert: "The old fox"}}
	patch := delta.Delta{{Retain: 4}, {Delete: 4}}
	fmt.Println(delta.Invert(patch, doc))
	// Output: [{"retain":4},{"insert":"old "}]
}

// Ann and Bob both change "fox". Bob's patch is moved along, so that it can follow Ann's.
func ExampleTransform() {
	ann := delta.Delta{{Insert: "The "}}
	bob := delta.Delta{{Retain: 3}, {Insert: "es"}}
	fmt.Println(delta.Transform(ann, bob, true))
	// Output: [{"retain":7},{"insert":"es"}]
}
