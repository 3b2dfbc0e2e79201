package api

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestTheVerdictNamesItsCause(t *testing.T) {
	for want, c := range map[string]Cluster{
		"The zones are unsafe: a has a majority": {Store: Store{ZoneError: "a has a majority"}},
		"The store cannot be read":               {Store: Store{Error: "timeout"}},
		"1 server cannot reach every owner":      {Servers: []Server{{}, {Error: "no route"}}},
		"Edits wait for the laptops":             {Loss: &Loss{Waiting: []manuscript.Wait{{Name: "novel"}}}},
		"Erasure is 30 s late on a:7400":         {Store: Store{Nodes: []Node{{}, {Address: "a:7400", ErasureLate: 30}}}},
		"The archive is 120 s behind":            {Archive: &Archive{Lag: 120}},
	} {
		if c.Judge(); len(c.Problems) != 1 || !strings.HasPrefix(c.Problems[0].Text, want) {
			t.Errorf("got %v, want %q", c.Problems, want)
		}
	}
}

func TestOneWhoWorksElsewhereIsListedAfterThoseWhoAreAway(t *testing.T) {
	tally := holderTally{byName: map[string]Holder{}}
	for _, members := range [][]manuscriptlog.Member{
		{{ID: 1 << 40, Name: "ben", Seen: 100}},
		{{ID: 2 << 40, Name: "ben", Seen: 900}, {ID: 3 << 40, Name: "cleo", Seen: 500}},
	} {
		tally.add(&manuscriptlog.Ledger{Pins: []manuscriptlog.Pin{{}}, Members: members}, pinFilter{}, nil)
	}
	got, _ := tally.longestSilent()
	if len(got) != 2 || got[0].Name != "cleo" || got[1].Manuscripts != 2 || got[1].LastSeen.Unix() != 900 {
		t.Errorf("got %+v", got)
	}
}
