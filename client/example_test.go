package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/stetsync/stet/client"
)

// A laptop needs no network. Give it Servers and a Token, as examples/sync does, and it syncs by itself.
func Example() {
	dir, err := os.MkdirTemp("", "laptop")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	laptop, err := client.Open(dir, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer laptop.Close()
	m, err := laptop.Manuscript("novel")
	if err != nil {
		log.Fatal(err)
	}
	if err := m.Insert(0, "It was a dark and stormy night."); err != nil {
		log.Fatal(err)
	}
	if err := m.WaitAcknowledged(context.Background()); err != nil {
		log.Fatal(err)
	}
	status := m.Status()
	fmt.Println(m.Text(), status.Acknowledged, status.Saved, status.Online)
	// Output: It was a dark and stormy night. 1 0 false
}
