package convert

import (
	"testing"
)

// FuzzParseClosed found this page. To a browser, "b<" is the name of an unknown tag.
func TestATagWhoseNameRunsIntoAnotherIsReadAsABrowserDoes(t *testing.T) {
	readsAsWithoutDisguise(t, "hre<><b<><b>x</b<>M")
}
