package e2e

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/client"
)

func TestThePinLimitRetiresOnlySilentLaptopsAndLosesNoEdit(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, "--stores", "1", "--servers", "1", "--partitions", "1", "--pin-limit", "1s"), patient(t)
	var fallbacks [2]atomic.Int32
	open := func(i int, name string) (*client.Laptop, *client.Manuscript) {
		l, m := c.open("doc", client.Options{Name: name, Hooks: func(string) client.Hooks {
			return client.Hooks{Notice: func(n client.Notice) {
				if n.Kind == client.FellBack {
					fallbacks[i].Add(1)
				}
			}}
		}})
		check(t, m.WaitSynced(ctx))
		return l, m
	}
	_, present := open(0, "at-the-desk")
	check(t, present.Insert(0, "one\n*\ntwo\n"), present.WaitSaved(ctx))
	laptop, absent := open(1, "on-the-plane")
	laptop.SetOffline(true)
	check(t, absent.Insert(9, " and three"))

	operate := func(args ...string) string {
		env := []string{"STET_SERVER=" + c.info().Servers[0], "STET_TOKEN=" + c.info().Token}
		return must(c.Run(patience, env, args...))
	}
	eventually(t, "a cut releases the silent laptop's pin", func() bool {
		operate("cut", "doc")
		return !strings.Contains(operate("pins", "--json"), "on-the-plane")
	})
	check(t, present.Insert(3, "!"), present.WaitSaved(ctx))
	laptop.SetOffline(false)
	eventually(t, "both have both edits", func() bool {
		return present.Text() == "one!\n*\ntwo and three\n" && absent.Text() == present.Text()
	})
	if fallbacks[0].Load() != 0 || fallbacks[1].Load() != 1 {
		t.Errorf("the present laptop fell back %d times, and the absent one %d", fallbacks[0].Load(), fallbacks[1].Load())
	}
}
