package main

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"os/exec"
	"strings"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

func program([]string) bool {
	serve("--erase-within", "16s", "--settle", "2s", "--keep-versions", "0", "--limit-laptops", "3")
	guest := strings.TrimSpace(string(get(exec.Command("bin/stet", "token", "--secret-file", scratch+"/data/secret", "--subject", "guest", "--write", "novel").Output())))
	_, ann := open("ann", "novel", client.Options{})
	must(ann.WaitSynced(within(time.Minute)))
	must(ann.Insert(0, prose(6000)))
	for i := range 1000 {
		must(ann.Mark(4*i, 3, delta.Attribute{Type: "link", Value: delta.Quote(fmt.Sprintf("https://x/%x%x", rand.Uint64(), rand.Uint64()))}))
	}
	must(ann.WaitSynced(within(time.Minute)))
	get(cut("novel"))
	for i := range 3 {
		laptop, visitor := open(fmt.Sprint("visitor", i), "novel", client.Options{Token: guest, PinExpiry: 15 * time.Second})
		must(visitor.WaitSynced(within(time.Minute)))
		must(laptop.Close())
	}
	for range 4000 {
		must(ann.Delete(0, 1)) // a final deletion, so that the case need not wait out the grace of ten minutes
	}
	must(ann.Leave(within(time.Minute)))

	time.Sleep(75 * time.Second)
	if control {
		get(cut("novel"))
	}
	_, late := open("late", "novel", client.Options{Token: guest})
	var refusal error
	for start := time.Now(); time.Since(start) < 40*time.Second; time.Sleep(time.Second) {
		if refusal = late.WaitSynced(within(10 * time.Second)); refusal == nil {
			must(late.Leave(within(time.Minute)))
			break
		}
	}
	code, body := call("GET", "manuscripts/novel", nil)
	var s stat
	if code != 200 || json.Unmarshal(body, &s) != nil {
		panic(string(body))
	}
	fmt.Printf("long after three pins of 15 s have expired: %d pins, %d bytes stored; a new visitor's sync: %v\nwant no pins, and no refusal\n", len(s.Pins), s.Stored, refusal)
	return len(s.Pins) == 0 && refusal == nil
}
