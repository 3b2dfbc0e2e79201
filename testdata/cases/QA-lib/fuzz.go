package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

var began = time.Now()
var bad, acts, rounds atomic.Int64

func say(a ...any)    { fmt.Println(append([]any{time.Since(began).Round(time.Second)}, a...)...) }
func js(v any) string { return string(get(json.Marshal(v))) }
func diff(a, b string) string {
	i := 0
	for i < len(a) && i < len(b) && a[i] == b[i] {
		i++
	}
	return fmt.Sprintf("len %d/%d at %d: %q <> %q", len(a), len(b), i, a[max(0, i-40):min(len(a), i+80)], b[max(0, i-40):min(len(b), i+80)])
}

type lap struct {
	who, book string
	l         *client.Laptop
	m         *client.Manuscript
	line      line
	off, ro   bool
	mu        sync.Mutex
	sum       delta.Delta
	log       *os.File
}

func (p *lap) fail(a ...any) {
	bad.Add(1)
	say(append([]any{"VIOLATION", p.book, p.who}, a...)...)
	fmt.Fprintln(p.log, p.who, "VIOLATION", a)
}
func (p *lap) open() {
	p.l, p.m = open(p.who, p.book, client.Options{Offline: true, Dial: p.line.dial, ReadOnly: func(string) bool { return p.ro }, Hooks: func(string) client.Hooks {
		return client.Hooks{Notice: func(n client.Notice) { p.fail("notice", n.Kind, n.Reason) }}
	}})
	p.sum = nil
	p.m.Watch(func(d delta.Delta) { p.sum = delta.Compose(p.sum, d) })
}
func lg(n int) int { return int(math.Exp(rand.Float64() * math.Log(float64(n)+1))) }
func txt(n int) string {
	al := [][]rune{[]rune("abcdefghij klmn \n"), []rune("😀😁𝒜"), []rune("日本語のé "), []rune("a"), []rune("\n"), []rune("a\x00\r\ufffd\u2028\ufffc\ufeffx\U0010ffff"), []rune("abcdefghijklmnopqrstuvwxyz ")}[rand.Intn(7)]
	var b strings.Builder
	for range n {
		b.WriteRune(al[rand.Intn(len(al))])
	}
	return b.String()
}
func attr(set bool, scale int) delta.Attribute {
	a := []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "italic", Value: "true"}, {Type: "link", Value: delta.Quote("https://x/" + strings.Repeat("a", lg(min(scale/10, 300))))}, {Type: "comment", Name: fmt.Sprint("c", lg(200)), Value: "true"}, {Type: fmt.Sprint("t", rand.Intn(12)), Value: fmt.Sprint(rand.Intn(3))}}[rand.Intn(5)]
	if !set && rand.Intn(3) == 0 {
		a.Value = ""
	}
	return a
}
func (p *lap) act(scale int, alone bool, anchors *[]string) {
	m := p.m
	size := m.Len()
	at := rand.Intn(size + 1)
	if rand.Intn(6) == 0 {
		at = size * rand.Intn(2)
	}
	n := min(lg(scale), size-at)
	var before delta.Delta
	if alone {
		before = m.Delta()
	}
	r := []rune(before.Text())
	var err error
	want, what := "?", ""
	t0 := time.Now()
	switch d := rand.Intn(22); {
	case d < 5 && size < 2*scale || size < scale/4:
		s := txt(lg(scale))
		if size < scale/4 {
			s = txt(scale / 2)
		}
		what = fmt.Sprint("insert ", at, len(s))
		err = m.Insert(at, s)
		if alone {
			want = string(r[:at]) + s + string(r[at:])
		}
	case d < 8:
		what = fmt.Sprint("delete ", at, n)
		err = m.Delete(at, n)
		if alone {
			want = string(r[:at]) + string(r[at+n:])
		}
	case d < 11:
		to := rand.Intn(size + 1)
		what = fmt.Sprint("move ", at, n, to)
		err = m.Move(at, n, to)
		if want = before.Text(); alone && to < at {
			want = string(r[:to]) + string(r[at:at+n]) + string(r[to:at]) + string(r[at+n:])
		} else if alone && to > at+n {
			want = string(r[:at]) + string(r[at+n:to]) + string(r[at:at+n]) + string(r[to:])
		}
	case d < 14:
		a := attr(false, scale)
		what = fmt.Sprint("mark ", at, n, a.Type, a.Name, len(a.Value))
		err = m.Mark(at, n, a)
		if alone && n > 0 {
			var b delta.Builder
			b.Retain(at, nil)
			b.Retain(n, delta.Attributes{a})
			if w := delta.Compose(before, b.Delta()); !w.Equal(m.Delta()) {
				p.fail(what, diff(js(w), js(m.Delta())))
			}
		}
	case d < 16:
		var b delta.Builder
		b.Retain(at, nil)
		left, step := size-at, lg(40)
		for k := min(lg(scale), 6000); k > 0 && left > 0; k-- {
			c := min(left, 1+rand.Intn(step))
			switch rand.Intn(5) {
			case 0:
				b.Retain(c, nil)
				left -= c
			case 1:
				b.Retain(c, delta.Attributes{attr(false, 10)})
				left -= c
			case 2:
				b.Push(delta.Op{Delete: c})
				left -= c
			case 3:
				b.Insert(txt(c), nil)
			case 4:
				b.Insert(txt(c), delta.Attributes{attr(true, 10)})
			}
		}
		patch := b.Delta()
		what = fmt.Sprint("patch ", at, len(patch))
		err = m.Edit(patch)
		if alone {
			if w := delta.Compose(before, patch); !w.Equal(m.Delta()) {
				p.fail(what, diff(js(w), js(m.Delta())))
			}
		}
	case d < 18:
		what = "undo"
		_, err = m.Undo()
		if err != nil {
			p.fail(what, err)
		}
	case d < 19:
		what = "undo redo"
		m.Undo()
		_, err = m.Redo()
		if err != nil {
			p.fail(what, err)
		}
	case d < 20:
		what = "title"
		err = m.SetTitle(txt(1 + rand.Intn(5)))
	default:
		t := []rune(m.Text())
		n = min(n, 200)
		if at+n <= len(t) && n > 0 {
			var a string
			what = fmt.Sprint("anchor ", at, n)
			if a, err = m.AddAnchor(at, string(t[at:at+n])); err == nil {
				*anchors = append(*anchors, a)
			}
		}
	}
	fmt.Fprintln(p.log, p.who, what, err)
	acts.Add(1)
	if time.Since(t0) > 10*time.Second {
		say("SLOW", p.book, what, time.Since(t0))
	}
	if alone && err != nil {
		p.fail("refused", what, err)
	}
	if alone && want != "?" && want != m.Text() {
		p.fail(what, diff(want, m.Text()))
	}
}
func run(name string, scale int, solo bool, end time.Time) {
	log := get(os.Create(scratch + "/" + name + ".steps"))
	var ls []*lap
	for i := range 5 {
		p := &lap{who: fmt.Sprint("l", i), book: name, log: log, ro: i == 4}
		p.open()
		p.l.SetOffline(false)
		must(p.m.WaitSynced(within(time.Minute)))
		ls = append(ls, p)
		defer func() { p.l.Close(); os.RemoveAll(scratch + "/" + name + "-" + p.who) }()
	}
	heavy := rand.Intn(2) == 0
	ballast := func(k int) {
		for range k {
			if n := ls[0].m.Len(); n > 0 {
				ls[0].m.Mark(rand.Intn(n), 1, delta.Attribute{Type: fmt.Sprint("b", rand.Intn(80)), Value: delta.Quote(prose(12000))})
			}
		}
	}
	if heavy {
		ls[0].m.Insert(0, txt(scale))
		ballast(60)
	}
	var anchors []string
	var last delta.Delta = ls[0].m.Delta()
	for round := 0; round < 4 && time.Now().Before(end); round++ {
		for range 20 + rand.Intn(100) {
			p := ls[rand.Intn(5)]
			switch d := rand.Intn(30); {
			case d < 3:
				p.off = !p.off
				p.l.SetOffline(p.off)
				p.line.deaf.Store(false)
				fmt.Fprintln(log, p.who, "off", p.off)
			case d < 5:
				p.line.deaf.Store(!p.line.deaf.Load())
				fmt.Fprintln(log, p.who, "deaf", p.line.deaf.Load())
			case d < 8:
				if heavy && !solo {
					ballast(rand.Intn(10))
				}
				if _, err := cut(name); err != nil {
					say(name, err)
				}
				fmt.Fprintln(log, "cut")
			case d < 9:
				p.l.SetOffline(true)
				must(p.l.Close())
				before, title := p.m.Delta(), p.m.Title()
				p.open()
				fmt.Fprintln(log, p.who, "restart")
				if !before.Equal(p.m.Delta()) || title != p.m.Title() {
					p.fail("restart", diff(js(before), js(p.m.Delta())))
				}
				p.line.deaf.Store(false)
				p.l.SetOffline(p.off)
			case d < 10 && rand.Intn(2) == 0:
				time.Sleep(1100 * time.Millisecond)
			default:
				if solo || p.ro {
					p = ls[0]
				}
				if now := p.m.Delta(); solo && !now.Equal(last) {
					p.fail("changed by itself", diff(js(last), js(now)))
				}
				p.act(scale, solo, &anchors)
				if solo {
					last = p.m.Delta()
				}
				time.Sleep(time.Duration(rand.Intn(30)) * time.Millisecond)
			}
		}
		fmt.Fprintln(log, "settle")
		for _, p := range ls {
			p.off = false
			p.line.deaf.Store(false)
			p.l.SetOffline(false)
		}
		read := func(p *lap) string {
			return js([]any{p.m.Delta(), p.m.Title(), get(p.m.FindAnchors(anchors...)), p.m.Marks()})
		}
		for try := 0; ; try++ {
			for _, p := range ls {
				t0 := time.Now()
				if err := p.m.WaitSynced(within(100 * time.Second)); err != nil {
					p.fail("stuck", err, fmt.Sprintf("%+v", p.m.Status()))
					return
				}
				if time.Since(t0) > 20*time.Second {
					say("SLOW sync", name, p.who, time.Since(t0))
				}
			}
			a, why := read(ls[0]), ""
			for _, p := range ls[1:] {
				if b := read(p); a != b {
					why = p.who + diff(a, b)
				}
			}
			code, body := call("GET", "manuscripts/"+name+"/content?format=delta", nil)
			var d delta.Delta
			if json.Unmarshal(body, &d) != nil {
				var o struct{ Ops delta.Delta }
				json.Unmarshal(body, &o)
				d = o.Ops
			}
			if code != 200 || js(d) != js(ls[0].m.Delta()) {
				why += fmt.Sprint(" API ", code, diff(js(ls[0].m.Delta()), js(d)))
			}
			if why == "" {
				break
			}
			if try == 25 {
				ls[0].fail("diverged", why)
				return
			}
			time.Sleep(600 * time.Millisecond)
		}
		if now := ls[0].m.Delta(); solo && !now.Equal(last) {
			ls[0].fail("changed by itself", diff(js(last), js(now)))
			last = now
		}
		for _, p := range ls {
			first := true
			p.m.Watch(func(d delta.Delta) {
				if first && !d.Equal(p.sum) {
					p.fail("patches", diff(js(d), js(p.sum)))
					p.sum = d
				}
				first = false
			})()
		}
		rounds.Add(1)
	}
}
func program(args []string) bool {
	debug.SetMemoryLimit(4 << 30)
	end := began.Add(time.Duration(get(strconv.Atoi(args[0]))) * time.Second)
	monitors := cluster(scratch+"/archive", "--partitions", "3", "--settle", "3s", "--erase-within", "60s")
	var all sync.WaitGroup
	for i, s := range args[1:] {
		all.Go(func() {
			for k := 0; time.Now().Before(end); k++ {
				solo := (i+k)%3 == 0
				run(fmt.Sprintf("b%d-%d-%s-%v", i, k, s, solo), get(strconv.Atoi(s)), solo, end)
			}
		})
	}
	faults := 0
	for ; time.Now().Before(end); faults++ {
		time.Sleep(time.Duration(4+rand.Intn(8)) * time.Second)
		i := rand.Intn(5)
		n := nodes[i]
		if rand.Intn(3) == 0 {
			n.cmd.Process.Signal(syscall.SIGSTOP)
			time.Sleep(time.Duration(rand.Intn(6000)) * time.Millisecond)
			n.cmd.Process.Signal(syscall.SIGCONT)
		} else {
			if n.exited() {
				say("VIOLATION node exited", n.name)
			}
			n.stop(syscall.SIGKILL)
			if i < 3 && os.Getenv("POLICY") != "" {
				n.args = append(n.args, "--compaction", []string{"pinned", "pinned", "settled", "off"}[rand.Intn(4)])
			}
			n.start()
		}
		if i < 3 && !ready(n, monitors[i]) {
			say("NOT READY", i)
		}
	}
	all.Wait()
	out, err := stet("status")
	say(faults, "faults", acts.Load(), "acts", rounds.Load(), "rounds", bad.Load(), "bad", err, out)
	for _, n := range nodes {
		k := 0
		for l := range strings.Lines(n.log()) {
			if (strings.Contains(l, "ERROR") || strings.Contains(l, "panic") || strings.Contains(l, "cannot write a man") && !strings.Contains(l, "conflict")) && k < 6 {
				k++
				fmt.Println(n.name, l[:min(300, len(l))])
			}
		}
	}
	return bad.Load() == 0
}
