package delta

import (
	"strings"
	"testing"
)

// What docs/operating.md promises where a salvage has put a passage elsewhere, and no name says so.
func TestACopyElsewhereIsNotAddedAgain(t *testing.T) {
	const rain, twice = "It rained all day long", "so we sat and waited "
	const other = "until the boats came home with the evening tide, one after another "
	for _, c := range []struct {
		name, mine, theirs, part string
		least, most              int
	}{
		{"their copy", "So. " + rain + ". We sailed. End.", "So. <We sailed. " + rain + ". >End.", rain, 1, 1},
		{"its rare word", "So. " + rain + ". We sailed. End.", "So. <We sailed. " + rain + ". >End.", "sailed", 1, 1},
		{"my copy", "So. <" + rain + ". We sailed. >End.", "So. We sailed. " + rain + ". End.", rain, 1, 1},
		{"a few Han characters may be another writer's", "那天雨下了很久。港口。完", "那天<港口。雨下了很久。>完", "港口", 2, 2},
		{"new words beside it", "So. " + rain + ". We sailed home at last. End.", "So. <We sailed home. " + rain + ". >End.", "at last", 1, 1},
		{"a common word is not a copy", "It is not as it was and so on. ", "<It is as it was and so on. Why not ask? >", "not", 2, 2},
		{"nor is what mine never had", "It was Zanzibar, and so it went on. ", "<It was, and so it went on. >{To Zanzibar! }", "Zanzibar", 2, 2},
		{"nor what no salvage brought", "at the harbour we waited all night long ", "we waited all night long at the harbour ", "harbour", 2, 2},
		{"one copy does not stand for two", "<" + twice + twice + ">" + other, other + "<" + twice + ">", twice, 2, 3},
	} {
		if got := merged(c.mine, c.theirs); strings.Count(got, c.part) < c.least || strings.Count(got, c.part) > c.most {
			t.Errorf("%s: got %q", c.name, got)
		}
	}
}

// Another laptop has deleted the old character too, and does not know of the salvage.
func TestNoOldCharacterStandsForAnother(t *testing.T) {
	for _, c := range []struct {
		theirs, mine string
		twins        []int32 // of mine
		other        Delta
		want         string
	}{
		{"[我的书很好]", "我{的猫}很好", []int32{1, 0, 0, 4, 5}, Delta{{Retain: 1}, {Delete: 2}}, "我的猫很好"},
		{"[我，，很好]", "我，很好", []int32{1, 3, 4, 5}, Delta{{Retain: 1}, {Delete: 1}}, "我，很好"},
		{"[我，，很好]", "我，很好", []int32{1, 2, 4, 5}, Delta{{Retain: 2}, {Delete: 1}}, "我，很好"},
	} {
		_, mine := marked(c.mine)
		doc, theirs := marked(c.theirs)
		for i, twin := range c.twins {
			if twin > 0 {
				mine[i].Twin, theirs[twin-1].Twin = twin, int32(i+1)
			}
		}
		patch, _ := Merge(mine, theirs)
		if got := Compose(Compose(doc, patch), Transform(patch, c.other, true)).Text(); got != c.want {
			t.Errorf("%v: got %q", c, got)
		}
	}
}
