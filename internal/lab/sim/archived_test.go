package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/flaw"
)

func TestSomeSeedsWithAnArchive(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * len(disasters)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := Options{Archive: true, Imports: true}
			if r := Run(seed, o); r.Err != nil {
				t.Errorf("%v; to trace it, give TestSeed -archive -imports -seed %d", r.Err, seed)
			} else if Run(seed, o).Hash != r.Hash {
				t.Error("it ran in two ways")
			}
		})
	}
}

func TestFlawsOfTheArchiveAreCaught(t *testing.T) {
	catch := func(f flaw.Flaw, o Options, symptom string) {
		shows := func(seed uint64) bool {
			return strings.Contains(fmt.Sprint(Run(seed, o).Err), symptom)
		}
		seed, undo := uint64(0), flaw.Plant(t, f)
		for seed < 50 && !shows(seed) {
			seed++
		}
		if undo(); seed == 50 || shows(seed) {
			t.Errorf("no seed up to %d fails only because the service %s", seed, f)
		}
	}
	catch(flaw.BlindWitness, Options{Archive: true, Disaster: Restore}, "a store that is behind its archive")
	catch(flaw.BlindWitness, Options{Archive: true, Disaster: Restore, Raft: true}, "a store that is behind its archive")
	catch(flaw.HastyLeave, Options{Archive: true, Disaster: None}, "the archive lacks its edit")
}

func TestAStoreThatWasRestoredFromItsArchiveIsNeverRefused(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4543, 4555, 4878} {
		if r := Run(seed, Options{Archive: true, Imports: true}); r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
	}
}
