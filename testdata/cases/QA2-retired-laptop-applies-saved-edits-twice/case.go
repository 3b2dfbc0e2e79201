package main

import (
	"fmt"
	"time"

	"github.com/stetsync/stet/client"
)

func program([]string) bool {
	serve()
	var wifi line
	laptop, ann := open("ann", "novel", client.Options{Dial: wifi.dial, Hooks: func(string) client.Hooks {
		return client.Hooks{Notice: func(n client.Notice) { fmt.Println("Ann is told:", n.Kind, n.Reason) }}
	}})
	_, ben := open("ben", "novel", client.Options{})
	must(ann.WaitSynced(within(time.Minute)))
	must(ann.Insert(0, "\nThe fee is 100.\nSigned."))
	must(ann.WaitSynced(within(time.Minute)))

	wifi.deaf.Store(true) // her last edits are saved, but she shuts the lid before she hears that
	must(ann.Insert(16, " Ann gets a bonus."))
	must(ann.SetTitle("Draft"))
	until("Ben to get her edits", func() bool { return ben.Title() == "Draft" })
	laptop.SetOffline(true)

	must(ben.Delete(16, 18))
	must(ben.SetTitle("Final"))
	must(ben.WaitSynced(within(time.Minute)))
	calls := 130
	if control {
		calls = 100
	}
	for i := range calls { // each of a backend's writes is a laptop that comes and goes
		if code, body := call("PATCH", "manuscripts/novel", fmt.Appendf(nil, `{"metadata":{"build":"%d"}}`, i)); code/100 != 2 {
			panic(string(body))
		}
	}
	if out, err := stet("retire", "--everywhere", "ops/ann"); err != nil {
		panic(out)
	}
	get(cut("novel"))
	want := ben.Text()

	wifi.deaf.Store(false)
	laptop.SetOffline(false)
	must(ann.WaitSynced(within(time.Minute)))
	_, cal := open("cal", "novel", client.Options{})
	must(cal.WaitSynced(within(time.Minute)))
	fmt.Printf("got  %q, titled %q\nwant %q, titled \"Final\"\n", cal.Text(), cal.Title(), want)
	return cal.Text() == want && cal.Title() == "Final"
}
