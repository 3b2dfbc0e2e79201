//go:build js && wasm

// Command wasm is the engine of the JavaScript client. Its host is web/src/worker/host.ts.
package main

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"runtime/debug"
	"strings"
	"syscall/js"
	"time"

	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/web/internal/engine"
)

type host struct{ js.Value }

func (h host) Post(tab string, message []byte) { h.Call("post", tab, toJS(message)) }
func (h host) Read(name string)                { h.Call("read", name) }
func (h host) Dial()                           { h.Call("dial", strings.Join(release.Sync.Names(), " ")) }
func (h host) Abandon()                        { h.Call("abandon") }
func (h host) Hangup()                         { h.Call("hangup") }
func (h host) Send(message []byte)             { h.Call("send", toJS(message)) }
func (h host) Write(w replica.DocWrite) {
	h.Call("write", w.Name, w.Number, toJS(w.Data), w.Replace, string(w.Copy))
}

func (h host) Checkpoint(name string, number uint64, sessions []byte) {
	h.Call("checkpoint", name, number, string(sessions))
}

func (h host) Remove(name string, copies bool, checkpoint []byte) {
	h.Call("remove", name, copies, string(checkpoint))
}

func (h host) Describe(name string, summary []byte) { h.Call("describe", name, string(summary)) }

func (h host) KeepLeaveRecords(notes []byte) {
	h.Call("keepLeaveRecords", base64.StdEncoding.EncodeToString(notes))
}

func (h host) Copy(name string, doc []byte) { h.Call("copy", name, string(doc)) }

func toJS(b []byte) js.Value {
	v := js.Global().Get("Uint8Array").New(len(b))
	js.CopyBytesToJS(v, b)
	return v
}

func fromJS(v js.Value) []byte {
	b := make([]byte, v.Length())
	js.CopyBytesToGo(b, v)
	return b
}

func writesOf(v js.Value) [][]byte {
	writes := make([][]byte, v.Length())
	for i := range writes {
		writes[i] = fromJS(v.Index(i))
	}
	return writes
}

func accessOf(v js.Value) engine.Access {
	return engine.Access{ReadOnly: v.Get("readOnly").Bool(), HasReader: v.Get("hasReader").Bool(), Writes: v.Get("writes").Bool()}
}

func random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// memoryLimit has the collector keep well below WebAssembly's 4 GiB, since reaching that kills the engine.
const memoryLimit = 2 << 30

func main() {
	debug.SetMemoryLimit(memoryLimit)
	if started := js.Global().Get("stetProofs"); started.Truthy() {
		serveProofs(started)
	}
	h := host{js.Global().Get("stetHost")}
	var config engine.Config
	if err := json.Unmarshal([]byte(h.Get("config").String()), &config); err != nil {
		h.Call("fail", err.Error())
		return
	}
	e, start := engine.New(h, config, random), time.Now()
	now := func() time.Duration { return time.Since(start) }

	methods := map[string]any{
		"poll": js.FuncOf(func(js.Value, []js.Value) any {
			wake := e.Poll(now())
			return (wake - now()).Milliseconds() + 1
		}),
		"greeting":  js.FuncOf(func(js.Value, []js.Value) any { return toJS(e.Greeting(now())) }),
		"isWelcome": js.FuncOf(func(_ js.Value, a []js.Value) any { return replica.IsWelcome(fromJS(a[0])) }),
	}
	for name, f := range map[string]func(args []js.Value){
		"request": func(a []js.Value) {
			if err := e.Request(a[0].String(), []byte(a[1].String())); err != nil {
				h.Call("reject", a[0], a[1], err.Error())
			}
		},
		"drop": func(a []js.Value) { e.Drop(a[0].String()) },
		"loaded": func(a []js.Value) {
			e.Loaded(a[0].String(), writesOf(a[1]), []byte(a[2].String()), accessOf(a[3]), nil)
		},
		"setAccess":    func(a []js.Value) { e.SetAccess(a[0].String(), accessOf(a[1])) },
		"unreadable":   func(a []js.Value) { e.Loaded(a[0].String(), nil, nil, engine.Access{}, errors.New(a[1].String())) },
		"durable":      func(a []js.Value) { e.Durable(a[0].String(), uint64(a[1].Float())) },
		"checkpointed": func(a []js.Value) { e.Checkpointed(a[0].String(), uint64(a[1].Float())) },
		"diskFailed":   func(a []js.Value) { e.DiskFailed(a[0].String(), a[1].String(), now()) },
		"diskLost":     func(a []js.Value) { e.DiskLost(a[0].String(), now()) },
		"removed":      func(a []js.Value) { e.Removed(a[0].String(), a[1].String()) },
		"dialFailed":   func([]js.Value) { e.DialFailed(now()) },
		"connected":    func([]js.Value) { e.Connected(now()) },
		"disconnected": func([]js.Value) { e.Disconnected(now()) },
		"receive":      func(a []js.Value) { e.Receive(fromJS(a[0]), now()) },
		"retry":        func([]js.Value) { e.SetOffline(false, now()) },
	} {
		methods[name] = js.FuncOf(func(_ js.Value, args []js.Value) any {
			f(args)
			return nil
		})
	}
	h.Call("started", methods)
	select {}
}
