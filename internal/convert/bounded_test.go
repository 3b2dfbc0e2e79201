package convert

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Each file is well within the limits, and an ordinary one of its size is read in under a second.
// Parsing cannot be stopped, so it is done in a process of its own.
func TestASmallFileIsReadOrRefusedInBoundedTime(t *testing.T) {
	t.Parallel()
	for name, parse := range map[string]func(){
		"footnotes_within_footnotes": func() { // 1.5 MB
			Markdown.Parse([]byte(strings.Repeat("[^a]:", 300_000) + " x\n"))
		},
		"one_slow_picture_many_times": func() { // 15 kB; the picture is a JPEG of nothing but empty comments
			const drawing = `<w:drawing><extent cx="99999" cy="99999"/><blip embed="picture"/></w:drawing>`
			Word.Parse(leastWordFile("<w:p><w:r>"+strings.Repeat(drawing, 20_000)+"</w:r></w:p>",
				"word/a.jpg", "\xff\xd8"+strings.Repeat("\xff\xfe\x00\x02", 2_500_000),
				"word/_rels/document.xml.rels", `<Relationships><Relationship Id="picture" Type="image" Target="a.jpg"/></Relationships>`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv("STET_TEST_PARSE_HERE") != "" {
				parse()
				return
			}
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			parser := exec.CommandContext(ctx, os.Args[0], "-test.run="+t.Name())
			parser.Env = append(os.Environ(), "STET_TEST_PARSE_HERE=1")
			if out, err := parser.CombinedOutput(); ctx.Err() != nil {
				t.Error("after 30 s the parser was still at work")
			} else if err != nil {
				t.Errorf("%v: %.500s", err, out)
			}
		})
	}
}
