package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/apicall"
)

func TestATrashThatKeepsNothing(t *testing.T) {
	c := startCluster(t, "--servers", "1", "--partitions", "2", "--", "--keep-deleted=0")
	laptop, _ := c.synced("doc")
	check(t, laptop.Trash(patient(t), "doc"))
	eventually(t, "it is erased", func() bool {
		resp := must(http.DefaultClient.Do(must(apicall.NewRequest(patient(t), "GET", "http://"+c.info().Servers[0]+"/v1/", "manuscripts/doc", c.info().Token, nil))))
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusNotFound && !strings.Contains(string(must(io.ReadAll(resp.Body))), "in_trash")
	})
}
