package book

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stetsync/stet/internal/lab/script"
)

// Published figures depend on these scripts, so they must never change.
func TestTheScriptsStayTheSame(t *testing.T) {
	for want, o := range map[string]Options{
		"6fe7006125d3ddc7": {Seed: 1, Scale: 0.01, Cuts: 200},
		"7640abdeae6cd5a6": {Seed: 3, Scale: 0.01, Cuts: 7, Visible: true, Away: true},
	} {
		steps, err := Steps(o)
		if err != nil {
			t.Fatal(err)
		}
		for range steps {
			break // a reader may stop early, and start again
		}
		sum := sha256.New()
		script.Write(sum, steps)
		if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != want {
			t.Errorf("%+v: the script's SHA-256 starts %s, want %s", o, got, want)
		}
	}
}

func TestTheHardBookStaysTheSame(t *testing.T) {
	steps, err := Hard(1, 0.01, 3)
	if err != nil {
		t.Fatal(err)
	}
	sum := sha256.New()
	script.Write(sum, steps)
	if got, want := fmt.Sprintf("%.8x", sum.Sum(nil)), "17ba26cca3d067a2"; got != want {
		t.Errorf("the script's SHA-256 starts %s, want %s", got, want)
	}
}
