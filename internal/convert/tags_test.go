package convert

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

// FuzzParseClosed found this page. To a browser, "b<" is the name of an unknown tag.
func TestATagWhoseNameRunsIntoAnotherIsReadAsABrowserDoes(t *testing.T) {
	knownbug.Open(t, "EN14")
	readsAsWithoutDisguise(t, "hre<><b<><b>x</b<>M")
}
