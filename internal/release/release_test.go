package release

import (
	"os"
	"strings"
	"testing"
)

func TestTheNewestCommonVersionIsChosen(t *testing.T) {
	for _, c := range []struct{ server, laptop, want string }{
		{"3-3", "3-3", "stet.v3"},
		{"3-5", "3-3", "stet.v3"},
		{"3-4", "3-10", "stet.v4"},
		{"3-10", "3-10", "stet.v10"},
		{"3-3", "4-5", ""},
	} {
		server, laptop := newProtocol("stet.v", c.server), newProtocol("stet.v", c.laptop)
		if got := server.Choose(laptop.Names()); got != c.want {
			t.Errorf("%v and %v agree on %q, not %q", server, laptop, got, c.want)
		}
	}
}

func TestTheReleaseHasOneNumber(t *testing.T) {
	heading := "Unreleased"
	if Made() {
		heading = Version
	}
	for file, want := range map[string]string{
		"web/package.json":        `"version": "` + Version + `"`,
		"deploy/chart/Chart.yaml": "appVersion: " + Version + "\n",
		"CHANGELOG.md":            "\n## " + heading + "\n",
	} {
		if text, err := os.ReadFile("../../" + file); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v)", file, want, err)
		}
	}
}
