// This program grows a running cluster's library for measure.py. It copies the manuscripts that are there, with their versions, under
// new names. The files are those that a restore would write.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

func main() {
	stores, secretFile := flag.String("stores", "", "the store nodes"), flag.String("secret-file", "", "their secret")
	copies := flag.Int("copies", 0, "how many manuscripts to add")
	flag.Parse()
	ctx := context.Background()
	st := must(datanode.Dial(ctx, strings.Split(*stores, ","), must(auth.LoadSecret(*secretFile))))
	models := readModels(ctx, st)
	var group errgroup.Group
	group.SetLimit(512)
	for i := range *copies {
		group.Go(func() error {
			for kind, records := range models[i%len(models)] {
				var end store.Pos
				for _, r := range records {
					end = must(st.Append(ctx, store.Log{Kind: kind, Name: fmt.Sprintf("library/%07d", i)}, end, r.Data))
				}
			}
			return nil
		})
	}
	must(0, group.Wait())
}

// A model is the logs of one manuscript.
type model map[store.Kind][]store.Record

func readModels(ctx context.Context, st store.Store) (models []model) {
	scratch := new(store.Memory)
	restore, stored := must(catalog.BeginRestore(ctx, scratch, 1, "scratch")), must(catalog.Open(ctx, st))
	for _, name := range stored.Names {
		must(0, restore.Put(ctx, must(stored.Read(ctx, name))))
		models = append(models, model{
			store.Manuscript: must(scratch.Read(ctx, store.Log{Kind: store.Manuscript, Name: name}, 0)),
			store.Version:    must(st.Read(ctx, store.Log{Kind: store.Version, Name: name}, 0)),
		})
	}
	return models
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
