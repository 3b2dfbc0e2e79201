// Oldlaptop is built inside an earlier release's tree, and so is a real laptop of that release. Its arguments are a directory,
// a server, a token and a manuscript. It does what each line of its input says, and answers with a line.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

func main() {
	laptop, err := client.Open(os.Args[1], client.Options{Servers: []string{os.Args[2]}, Token: os.Args[3]})
	if err != nil {
		log.Fatal(err)
	}
	defer laptop.Close()
	m, err := laptop.Manuscript(os.Args[4])
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var err error
		switch word := strings.Split(lines.Text(), "|"); word[0] {
		case "sync":
			err = m.WaitSynced(context.Background())
		case "offline":
			laptop.SetOffline(true)
		case "after":
			err = m.Insert(strings.Index(m.Text(), word[1])+len(word[1]), word[2])
		case "delete":
			err = m.Delete(strings.Index(m.Text(), word[1]), len(word[1]))
		case "bold":
			err = m.Mark(strings.Index(m.Text(), word[1]), len(word[1]), delta.Attribute{Type: "bold", Value: "true"})
		case "mark": // some words, which others follow
			err = m.Mark(strings.Index(m.Text(), word[1]+word[2]), len(word[1]), delta.Attribute{Type: word[3], Name: word[4], Value: word[5]})
		}
		fmt.Printf("%q %v\n", m.Text(), err)
	}
}
