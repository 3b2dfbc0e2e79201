package replica_test

import (
	"fmt"
	"math/rand/v2"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A laptop misses two cuts, which drop the word that it is making bold. Its edits still land exactly.
func Example() {
	server, _ := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	sync := func(l *replica.Manuscript) {
		link := server.Connect(true)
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
	ada, _ := replica.Open(nil, replica.Options{Random: rand.Uint64})
	ben, _ := replica.Open(nil, replica.Options{Random: rand.Uint64})

	ada.Insert(0, "The quick fox.")
	sync(ada)
	sync(ben)
	ben.Mark(4, 9, delta.Attribute{Type: "bold", Value: "true"})
	ben.Insert(10, "red ")
	ada.Delete(4, 6)
	for range 2 {
		sync(ada)
		server.Cut()
	}
	sync(ben)
	sync(ada)

	fmt.Println(ada.Doc().Delta())
	fmt.Println(ben.Doc().Delta().Equal(ada.Doc().Delta()))
	// Output:
	// [{"insert":"The "},{"insert":"red fox","attributes":{"bold":true}},{"insert":"."}]
	// true
}
