// Multiply makes a large library quickly. It reads a backup, and writes one that has many copies of its manuscripts, and images.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/store"
)

func main() {
	manuscripts := flag.Int("manuscripts", 1000, "how many to write")
	withImages := flag.Int("images", 0, "how many of them get an image of 1 MB")
	flag.Parse()

	ctx := context.Background()
	var models []catalog.Copy
	_, err := backup.Each(ctx, bufio.NewReader(os.Stdin), func(int, int) {}, func(c catalog.Copy) { models = append(models, c) })
	check(err)
	out := backup.Assemble(os.Stdout, backup.Summary{Label: backup.Label{ID: rand.Text(), Time: time.Now()}, Manuscripts: *manuscripts}, nil)
	for i := range *manuscripts {
		c := models[i%len(models)]
		c.Name = fmt.Sprintf("shelf/%07d", i)
		check(out.Manuscript(c))
		if i < *withImages {
			addImage(ctx, out, c.Name)
		}
	}
	check(out.Finish())
}

func addImage(ctx context.Context, out *backup.Assembly, manuscript string) {
	scratch, data := new(store.Memory), make([]byte, 1e6)
	rand.Read(data[copy(data, "GIF89a"):])
	check(images.Of(scratch, manuscript).Put(ctx, data))
	names, err := scratch.List(ctx, store.Image)
	check(err)
	for _, name := range names {
		copied := backup.Log{Log: store.Log{Kind: store.Image, Name: name}}
		records, err := scratch.Read(ctx, copied.Log, 0)
		check(err)
		for _, r := range records {
			copied.Records = append(copied.Records, r.Data)
		}
		check(out.Log(copied))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
