package client_test

import (
	"os/exec"
	"regexp"
	"testing"
)

// An application cannot import an internal package, so it could not name such a type.
func TestThePublicAPINamesNoInternalType(t *testing.T) {
	doc, err := exec.Command("go", "doc", "-all").Output()
	check(t, err)
	internal := regexp.MustCompile(`(?m)^.*\b(inside|manuscriptlog|owner|protocol|replica|wire)\.[A-Z].*$`)
	for _, line := range internal.FindAll(doc, -1) {
		if !regexp.MustCompile(`^\s+Err\w+ error = `).Match(line) { // the value is internal, but the type is error
			t.Errorf("%s", line)
		}
	}
}
