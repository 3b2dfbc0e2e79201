package convert

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileCannotAskToReplaceAnyVersion(t *testing.T) {
	digest := strings.Repeat("0a", 16)
	for said, want := range map[string]string{digest: digest, "*": "", digest + "0": ""} {
		file := fmt.Appendf(nil, `{"stetVersion":%q,"ops":[{"insert":"old"}]}`, said)
		parsed, err := Delta.Parse(file)
		if err != nil {
			t.Fatal(err)
		}
		if parsed.Version != want || Delta.Version(file) != want {
			t.Errorf("a file that says %q is of version %q", said, parsed.Version)
		}
	}
}
