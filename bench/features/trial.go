package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

// A trial is one group's run on one input. Whatever goes wrong in it panics.
type trial struct {
	input
	ctx             context.Context
	results         *table
	random          *rand.Rand
	dir, url, token string
	laptops         map[string]*client.Laptop
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func expect(holds bool, what string) {
	if !holds {
		panic("wrong answer: " + what)
	}
}

func (t *trial) path(name string) string { return filepath.Join(t.dir, name) }

func (t *trial) note(row string, d time.Duration) {
	digits := 0
	if d < 10*time.Millisecond {
		digits = 1
	}
	t.results.put(row, t.name, fmt.Sprintf("%.*f", digits, d.Seconds()*1000))
}

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

func (t *trial) time(row string, f func()) { t.note(row, timed(f)) }

// spread notes the median and the p99 of some waits.
func (t *trial) spread(row string, waits []time.Duration) {
	slices.Sort(waits)
	t.note(row+", p50", waits[len(waits)/2])
	t.note(row+", p99", waits[(len(waits)*99+99)/100-1])
}

func (t *trial) tryCall(method, path string, body []byte) ([]byte, error) {
	request := must(http.NewRequestWithContext(t.ctx, method, t.url+"/v1/manuscripts/"+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+t.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		err = fmt.Errorf("%s %s: %s", method, path, answer)
	}
	return answer, err
}

func (t *trial) call(method, path string, body []byte) []byte {
	return must(t.tryCall(method, path, body))
}

// post sends JSON, and decodes the answer.
func post[T any](t *trial, path string, body any) (answer T) {
	check(json.Unmarshal(t.call("POST", path, must(json.Marshal(body))), &answer))
	return answer
}

func (t *trial) command(args ...string) string {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(t.ctx, *stet, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "STET_SERVER="+t.url, "STET_TOKEN="+t.token), &complaint
	out, err := cmd.Output()
	if err != nil {
		panic(fmt.Sprint(args, err, complaint.String()))
	}
	return strings.TrimSpace(string(out))
}

func (t *trial) open(name, token string) *client.Manuscript {
	laptop := must(client.Open(t.path(name), client.Options{Servers: []string{t.url}, Token: token}))
	t.laptops[name] = laptop
	m := must(laptop.Manuscript("book"))
	check(m.WaitSynced(t.ctx))
	return m
}

// join opens the book on a new laptop with a writer's token, which has the default limits.
func (t *trial) join(name string) *client.Manuscript {
	return t.open(name, t.command("token", "--secret-file", t.path("data/secret"), "--subject", name, "--write", "book*"))
}

func (t *trial) closeLaptops() {
	for _, laptop := range t.laptops {
		laptop.Close()
	}
}

func (t *trial) upload(text delta.Delta) {
	t.laptops = map[string]*client.Laptop{}
	m := t.open("operator", t.token)
	check(m.Edit(text))
	check(m.Leave(t.ctx))
	t.call("POST", "book/cut", nil)
}

// until waits for a condition that is cheap to test.
func (t *trial) until(holds func() bool) {
	for ; !holds(); time.Sleep(200 * time.Microsecond) {
		check(t.ctx.Err())
	}
}

// agree waits until two laptops read alike.
func (t *trial) agree(a, b *client.Manuscript) {
	check(a.WaitSaved(t.ctx))
	check(b.WaitSaved(t.ctx))
	t.until(func() bool { return a.Len() == b.Len() && a.Delta().Digest() == b.Delta().Digest() })
}

// place returns a random position that has some characters after it.
func (t *trial) place(m *client.Manuscript, after int) int {
	return 1 + t.random.IntN(m.Len()-after-1)
}
