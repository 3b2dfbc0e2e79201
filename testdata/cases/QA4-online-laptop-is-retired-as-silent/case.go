package main

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/client"
)

func program([]string) bool {
	n := serve("--pin-limit", "45s", "--limit-stored-mib", "1")
	own := strings.TrimSpace(string(get(exec.Command("bin/stet", "token", "--secret-file", scratch+"/data/secret", "--subject", "ann", "--write", "*").Output())))
	var fellBack atomic.Bool
	laptop, ann := open("ann", "novel", client.Options{Token: own, Hooks: func(book string) client.Hooks {
		return client.Hooks{Notice: func(n client.Notice) {
			if book == "novel" {
				fmt.Println("Ann is told:", n.Kind, n.Reason)
				fellBack.CompareAndSwap(false, n.Kind == client.FellBack)
			}
		}}
	}})
	_, ben := open("ben", "novel", client.Options{})
	must(ann.WaitSynced(within(time.Minute)))
	must(ann.Insert(0, "\nThe fee is 100.\nLog:"))
	until("Ben to get the text", func() bool { return ben.Len() > 0 })
	if !control { // she uses up her quota in another book
		other := get(laptop.Manuscript("other"))
		must(other.WaitSynced(within(time.Minute)))
		must(other.Insert(0, prose(1500_000)))
		until("the quota to be met", func() bool { return other.Status().Refusal != nil })
	}
	must(ann.Insert(15, " pounds"))
	ann.WaitSaved(within(10 * time.Second))
	must(ben.Insert(12, "now "))
	for range 17 { // she is online throughout, and tries again every 30 s
		must(ben.Insert(ben.Len(), "x"))
		get(cut("novel"))
		if time.Sleep(10 * time.Second); !ann.Status().Online {
			panic("Ann is not online")
		}
	}
	fmt.Printf("Ann, who is online, reads %q\n", ann.Text())
	n.stop(syscall.SIGTERM)
	n.args = append(n.args, "--limit-stored-mib", "100")
	n.start()
	until("Ann to sync", func() bool { return ann.WaitSynced(within(time.Second)) == nil })
	want := "\nThe fee is now 100 pounds.\nLog:" + strings.Repeat("x", 17)
	fmt.Printf("got  %q\nwant %q, and no fallback\n", ann.Text(), want)
	return ann.Text() == want && !fellBack.Load()
}
