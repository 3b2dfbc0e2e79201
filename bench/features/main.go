// Command features times each feature through the command, HTTP and Go, on a fresh "stet serve" with an archive, and checks
// every answer. web/test/features.ts does the same for Node and Chromium, and "make bench-features" runs both.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/rig"
)

var (
	stet      = flag.String("stet", "bin/stet", "the binary")
	seed      = flag.Uint64("seed", 1, "of the texts and the places in them")
	onlySizes = flag.String("sizes", "", "a pattern for the inputs: small, usual, tenfold or marked")
	archive   = flag.Bool("archive", true, "give the server one, for which each write through the API waits")
	only      = flag.String("only", "", "a pattern for the groups of features")
)

// An input is one column of the table.
type input struct {
	name  string
	count int // of images, threads, anchors and the like
	text  func() delta.Delta
}

func prose(n int) func() delta.Delta {
	return func() delta.Delta { return delta.Delta{{Insert: "\n" + strings.TrimSpace(book.Prose(*seed, n))}} }
}

// marked returns the usual book with about 250,000 marks, each on one word.
func marked() delta.Delta {
	random, text := rand.New(rand.NewPCG(*seed, 0)), new(delta.Builder)
	words := regexp.MustCompile(`(\s+)(\S+)`).FindAllStringSubmatch(prose(600_000)().Text(), -1)
	for i, word := range words {
		marks := slices.DeleteFunc(delta.Attributes{
			{Type: "bold", Value: "true"}, {Type: "comment", Name: fmt.Sprint("c", i), Value: "true"},
			{Type: "italic", Value: "true"}, {Type: "link", Value: fmt.Sprintf(`"https://example.org/%d"`, i)},
		}, func(delta.Attribute) bool { return random.IntN(4*len(words)) >= 250_000 })
		text.Insert(word[1], nil).Insert(word[2], marks)
	}
	return text.Delta()
}

var inputs = []input{
	{"small", 5, prose(2000)},
	{"usual", 200, prose(600_000)},
	{"tenfold", 2000, prose(6_000_000)},
	{"marked", 200, marked},
}

// Each group has a server of its own, which holds the input as "book".
var groups = []struct {
	name string
	run  func(*trial)
}{
	{"files", files}, {"versions", versions}, {"operating", operating}, {"past", past},
	{"editing", editing}, {"replacing", replacing}, {"away", away}, {"images", images}, {"annotating", annotating},
	{"calls", calls}, {"library, unevenly", unevenLibrary}, {"library, evenly", evenLibrary},
}

var serverFlags = map[string][]string{"past": {"--keep-authors", "--keep-history", "2160h"}}

// A table holds the cells of each row, by input.
type table struct {
	rows  []string
	cells map[string]map[string]string
}

func (t *table) put(row, input, cell string) {
	fmt.Fprintf(os.Stderr, "%-8s %10s  %s\n", input, cell, row)
	if t.cells[row] == nil {
		t.rows, t.cells[row] = append(t.rows, row), map[string]string{}
	}
	t.cells[row][input] = cell
}

func main() {
	flag.Parse()
	results, status := &table{cells: map[string]map[string]string{}}, 0
	inputs = slices.DeleteFunc(inputs, func(in input) bool { return !regexp.MustCompile(*onlySizes).MatchString(in.name) })
	head, rule := "| ms |", "| --- |"
	for _, in := range inputs {
		head, rule = head+" "+in.name+" |", rule+" --: |"
		text := in.text()
		for _, group := range groups {
			if !regexp.MustCompile(*only).MatchString(group.name) {
				continue
			}
			if failure := try(in, text, results, group.run, serverFlags[group.name]); failure != nil {
				fmt.Fprintln(os.Stderr, failure)
				results.put("the rest of "+group.name, in.name, "FAILED")
				status = 1
			}
		}
	}
	fmt.Printf("%s\n%s\n", head, rule)
	for _, row := range results.rows {
		fmt.Print("| ", row, " |")
		for _, in := range inputs {
			fmt.Print(" ", results.cells[row][in.name], " |")
		}
		fmt.Println()
	}
	os.Exit(status)
}

// try runs one group on one input, and returns why it has stopped early, if it has.
func try(in input, text delta.Delta, results *table, run func(*trial), flags []string) (failure any) {
	defer func() { failure = recover() }()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	t := &trial{input: in, ctx: ctx, results: results, random: rand.New(rand.NewPCG(*seed, 1)), dir: must(os.MkdirTemp("", "features"))}
	defer os.RemoveAll(t.dir)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.url = "http://" + listener.Addr().String()
	listener.Close()
	check(os.Mkdir(t.path("archive"), 0o700))
	server := exec.Command(*stet, "serve", "--data", t.path("data"), "--listen", listener.Addr().String())
	if *archive {
		server.Args = append(server.Args, "--archive", t.path("archive"))
	}
	server.Args = append(server.Args, flags...)
	check(server.Start())
	defer server.Wait()
	defer server.Process.Kill()
	check(rig.Eventually(ctx, time.Minute, func() error {
		token, err := os.ReadFile(filepath.Join(t.path("data"), "token"))
		if t.token = strings.TrimSpace(string(token)); err == nil {
			_, err = t.tryCall(http.MethodPut, "first", nil)
		}
		return err
	}))
	defer t.closeLaptops()
	t.upload(text)
	run(t)
	return nil
}
