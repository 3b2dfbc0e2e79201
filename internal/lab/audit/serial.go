//go:build linux

package audit

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/client"
)

// A serial is a manuscript to which files add instalments, while a laptop moves its paragraphs about, also offline.
// An instalment is three paragraphs that lie far apart, and every fourth is too long for one push.
type serial struct {
	*auditor
	laptop         *guest
	offline        bool
	willBeRestored bool
	seen           map[string]bool // the instalments that the laptop has shown
	status         map[string]int  // the answer to each one's import, unless a restore may have lost that
	unsure         map[string]bool // those whose first import got no clear answer
}

const serialName = "serial"

var instalmentPart = regexp.MustCompile(`(part\d+)x[abc]\b`)

// startSerial returns a function that ends the writing, and probes the outcome.
func (g *auditor) startSerial(willBeRestored bool) (finish func()) {
	g.api("PUT", importPath(serialName), `[{"insert":"\nfirst\nsecond\nthird\nlast"}]`)
	s := &serial{auditor: g, laptop: g.guest("binder", client.Options{Token: g.token("binder", "--write", serialName)}),
		willBeRestored: willBeRestored, seen: map[string]bool{}, status: map[string]int{}, unsure: map[string]bool{}}
	m, stop := s.laptop.synced(serialName), make(chan struct{})
	var both sync.WaitGroup
	repeat := func(stream uint64, pause time.Duration, step func(troublemaker)) {
		both.Go(func() {
			for t := g.draw(stream); ; step(t) {
				select {
				case <-stop:
					return
				case <-time.After(pause):
				}
			}
		})
	}
	repeat(40, 500*time.Millisecond, s.importOne)
	repeat(41, 50*time.Millisecond, func(t troublemaker) { s.rearrange(t, m) })
	return func() {
		close(stop)
		both.Wait()
		s.finish()
	}
}

// instalments returns those that a text has, and probes that each is whole and is there once.
func (s *serial) instalments(reading, text string) map[string]bool {
	parts, has := map[string][]string{}, map[string]bool{}
	for _, found := range instalmentPart.FindAllStringSubmatch(text, -1) {
		parts[found[1]] = append(parts[found[1]], found[0])
	}
	for name, own := range parts {
		slices.Sort(own)
		if has[name] = true; !slices.Equal(own, []string{name + "xa", name + "xb", name + "xc"}) {
			s.probe(reading+" has only whole imports", own, "")
		}
	}
	return has
}

func (s *serial) importOne(t troublemaker) {
	name, path := fmt.Sprint("part", len(s.status)), pathOf(serialName)+"/content?format=markdown"
	restored := s.restored.Load()
	status, file := call("GET", s.Servers[t.IntN(3)].HTTP, path+"&with_version=true", s.admin, "")
	if status != 200 {
		return
	}
	s.instalments("an export", string(file))
	padding := ""
	if len(s.status)%4 == 3 {
		padding = " " + noise(t.Rand, 50_000)
	}
	paragraphs := strings.Split(regexp.MustCompile(` ?\p{Han}+`).ReplaceAllString(string(file), ""), "\n\n")
	for _, part := range []string{"xa", "xb" + padding, "xc"} {
		paragraphs = slices.Insert(paragraphs, 1+t.IntN(len(paragraphs)-2), name+part)
	}
	s.expect("an answer to an import", func() bool {
		if status = 0; s.restored.Load() != restored {
			return true // to repeat it now would be beyond the terms of an exact restore
		}
		status, _ = call("PUT", s.Servers[t.IntN(3)].HTTP, path+"&force=true", s.admin, strings.Join(paragraphs, "\n\n"))
		s.unsure[name] = s.unsure[name] || status == 0 || status == 503
		return status != 0 && status != 503
	})
	s.probe("an import beside moves", status, "0|200|412")
	if s.status[name] = status; status == 200 && !restored && s.willBeRestored {
		s.status[name] = 0
	}
}

func (s *serial) rearrange(t troublemaker, m *client.Manuscript) {
	text := m.Text()
	maps.Copy(s.seen, s.instalments("a laptop", text))
	switch roll := t.IntN(40); {
	case roll < 2:
		s.offline = !s.offline
		s.laptop.SetOffline(s.offline)
	case roll < 6 && s.offline: // so that no import comes between reading and moving
		starts := paragraphStarts(text)
		from, to := t.IntN(len(starts)-1), t.IntN(len(starts))
		s.probe("moving a paragraph", m.Move(starts[from], starts[from+1]-starts[from], starts[to]), "<nil>")
	}
}

// paragraphStarts ends with the text's length.
func paragraphStarts(text string) (starts []int) {
	letters := []rune(text)
	for i, r := range letters {
		if r == '\n' {
			starts = append(starts, i)
		}
	}
	return append(starts, len(letters))
}

func (s *serial) finish() {
	m := s.laptop.synced(serialName)
	final := s.export(serialName)
	s.expect("the serial's laptop to agree", func() bool { return m.Text() == textOf(final) })
	has := s.instalments("the last export", textOf(final))
	for name, status := range s.status {
		if status == 200 || s.seen[name] {
			s.probe(name+", which was saved, is there", has[name], "true")
		} else if status == 412 && !s.unsure[name] {
			s.probe(name+", which was refused, is there", has[name], "false")
		}
	}
	s.probe("imports beside moves, and their laptop's notices", fmt.Sprint(len(has), " ", s.laptop.notices.Load()), `\d\d+ 0`)
	sure(s.laptop.Close())
}
