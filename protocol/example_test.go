package protocol_test

import (
	"fmt"
	"math/rand/v2"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/protocol"
	"github.com/stetsync/stet/text"
)

// A laptop misses two cuts, which drop the word that it is making bold. Its edits still land exactly.
func Example() {
	service, _ := protocol.NewService(text.Pinned, protocol.Archive{}, 1)
	sync := func(l *protocol.Laptop) {
		link := service.Connect(true)
		defer link.Close()
		for l.Reset(); !l.Status().Settled; {
			if w, ok := l.Flush(); ok {
				l.Durable(w.Number) // a real host stores w.Data first
			}
			link.Send(l.Poll()...)
			for _, msg := range link.Inbox {
				l.Receive(msg)
			}
			link.Inbox = nil
		}
	}
	ada, _ := protocol.OpenLaptop(nil, protocol.Options{Random: rand.Uint64})
	ben, _ := protocol.OpenLaptop(nil, protocol.Options{Random: rand.Uint64})

	ada.Insert(0, "The quick fox.")
	sync(ada)
	sync(ben)
	ben.Mark(4, 9, delta.Attribute{Type: "bold", Value: "true"})
	ben.Insert(10, "red ")
	ada.Delete(4, 6)
	for range 2 {
		sync(ada)
		service.Cut()
	}
	sync(ben)
	sync(ada)

	fmt.Println(ada.Doc().Delta())
	fmt.Println(ben.Doc().Delta().Equal(ada.Doc().Delta()))
	// Output:
	// [{"insert":"The "},{"insert":"red fox","attributes":{"bold":true}},{"insert":"."}]
	// true
}
