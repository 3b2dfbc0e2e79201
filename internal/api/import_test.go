package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/replica"
)

func importBook(s *apitest.Site, server int, body, ifMatch string) (status int) {
	status, _ = s.Import(server, "book", "", body, ifMatch)
	return status
}

func TestAnImportMustSayWhereItStarted(t *testing.T) {
	s := start(t, 1)
	importBook(s, 0, "The old man slept by the sea.", "")
	_, first := s.Export("book")
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	for _, c := range []struct {
		body, ifMatch string
		want          int
	}{
		{"The old man woke by the sea.", "", http.StatusPreconditionRequired},
		{"The old man woke by the sea.", `"another"`, http.StatusPreconditionFailed},
		{"The old man woke by the sea.", first, http.StatusOK},
		{"The old man woke by the sea.", first, http.StatusOK}, // a repeat
		{"The old man snored by the sea.", first, http.StatusPreconditionFailed},
		{"The old man snored by the sea.", "*", http.StatusOK},
		{"The end.", "*", http.StatusUnprocessableEntity},
		{" \n", "*", http.StatusUnprocessableEntity},
	} {
		if got := importBook(s, 0, c.body, c.ifMatch); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if got, _ := s.Export("book"); got != "The old man snored by the sea.\n" || len(pins(s, "book")) > 0 {
		t.Errorf("got %q, with pins %v", got, pins(s, "book"))
	}
}

// Importers on two servers each add words to the start of their own paragraph, while a laptop types at the end.
func TestRacingImportsAndTypingLoseNothing(t *testing.T) {
	s := start(t, 2)
	const importers, rounds = 3, 4
	importBook(s, 0, "start0 zero.\n\nstart1 one.\n\nstart2 two.\n\nTyped: end.", "")
	l := s.Laptop(client.Options{})
	m := s.Synced(l, "book")
	var words sync.Map
	var all sync.WaitGroup
	for i := range importers {
		all.Go(func() {
			for round := 0; round < rounds; {
				body, tag := s.Export("book")
				word, place := fmt.Sprintf("i%dr%d", i, round), fmt.Sprint("start", i)
				switch status := importBook(s, i%2, strings.Replace(body, place, place+" "+word, 1), tag); status {
				case http.StatusOK:
					words.Store(word, true)
					round++
				case http.StatusPreconditionFailed:
				default:
					t.Errorf("status %d", status)
					return
				}
			}
		})
	}
	for i := range 40 {
		word := fmt.Sprintf("t%02d", i)
		inside.Do(m, func(p *replica.Manuscript) error {
			_, err := p.Insert(strings.LastIndex(p.Doc().Text(), "end."), word+" ")
			return err
		})
		words.Store(word, true)
		s.Synced(l, "book")
	}
	all.Wait()
	got, _ := s.Export("book")
	for word := range words.Range {
		if strings.Count(got, word.(string)) != 1 {
			t.Errorf("%s is not there once in %q", word, got)
		}
	}
}
