// Two laptops edit one manuscript through a running `stet serve`, one of them offline.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	token, err := os.ReadFile("data/token") // left there by stet serve
	check(err)
	name := "example " + time.Now().Format(time.StampMilli)

	open := func(who string) (*client.Laptop, *client.Manuscript) {
		laptop, err := client.Open("data/"+who, client.Options{Servers: []string{"127.0.0.1:7380"}, Token: string(token), Name: who})
		check(err)
		m, err := laptop.Manuscript(name)
		check(err)
		check(m.WaitSynced(ctx))
		return laptop, m
	}

	ann, anns := open("ann")
	defer ann.Close()
	check(anns.Insert(0, "Let it go."))
	check(anns.WaitSaved(ctx)) // the cluster has it
	ben, bens := open("ben")
	defer ben.Close()

	ben.SetOffline(true)
	check(bens.Delete(7, 2))
	check(bens.Insert(7, "stand"))
	check(bens.WaitAcknowledged(ctx)) // it is on Ben's disk, and survives a crash
	check(anns.Mark(0, 3, delta.Attribute{Type: "bold", Value: "true"}))
	check(anns.WaitSaved(ctx))

	ben.SetOffline(false)
	check(bens.WaitSynced(ctx))
	fmt.Println(bens.Delta()) // [{"insert":"Let","attributes":{"bold":true}},{"insert":" it stand."}]
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
