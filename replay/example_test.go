package replay_test

import (
	"fmt"
	"log"
	"strings"

	"github.com/stetsync/stet/replay"
)

func Example() {
	history, err := replay.Load(strings.NewReader(`
		{"doc":"doc","op":"insert","by":"a","id":[0,1,1,1],"after":null,"text":"Hi!"}
		{"doc":"doc","op":"cut","cut":1}
		{"doc":"doc","op":"mark","by":"b","id":[1,1,2,1],"type":"bold","value":true,"from":0,"before":2}
		{"doc":"doc","op":"insert","by":"a","id":[0,1,1,4],"after":[0,1,1,2],"text":" there"}`))
	if err != nil {
		log.Fatal(err)
	}
	for _, op := range history.Doc("doc").Read() {
		fmt.Printf("%q with %d marks\n", op.Insert, len(op.Attributes))
	}
	early, _ := history.Doc("doc").ReadHaving(map[string]int{"a": 1})
	fmt.Println(early[0].Insert)
	// Output:
	// "Hi there" with 1 marks
	// "!" with 0 marks
	// Hi!
}
