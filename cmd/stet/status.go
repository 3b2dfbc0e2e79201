package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
)

func init() {
	remoteCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the cluster's servers, partitions and stores",
		Long: "Show the servers that answer a roll call, who owns each partition, and how the stores answer. It fails unless\n" +
			"every partition has an owner and every store node is ready, so a rolling restart can wait on it.",
		Args: cobra.NoArgs,
	}, func(r *remote, _ []string) error {
		var c api.Cluster
		if err := r.call(http.MethodGet, "cluster", nil, &c); err != nil {
			return err
		}
		err := r.print(c, func(w io.Writer) { printCluster(w, c) })
		if err == nil && !c.Healthy {
			return errors.New("the cluster is not healthy; see docs/operating.md")
		}
		return err
	})
}

func printCluster(w io.Writer, c api.Cluster) {
	owned := map[string][]int{}
	for _, p := range c.Partitions {
		owned[p.Owner] = append(owned[p.Owner], p.Number)
	}
	fmt.Fprintln(w, "SERVER\tSTATE\tLAPTOPS\tPARTITIONS")
	for _, s := range c.Servers {
		fmt.Fprintf(w, "%s\t%s\t%d\t%v\n", s.Address, map[bool]string{false: "up", true: "draining"}[s.Draining], s.Laptops, owned[s.Address])
	}
	if len(owned[""]) > 0 {
		fmt.Fprintf(w, "nobody\t\t\t%v\n", owned[""])
	}
	fmt.Fprintln(w, "\nSTORE\tSTATE")
	for _, s := range c.Stores {
		fmt.Fprintf(w, "%d\t%s\n", s.Number, cmp.Or(s.Error, fmt.Sprintf("read in %.1f ms", s.Read)))
		for _, n := range s.Nodes {
			fmt.Fprintf(w, "  %s\t%s\n", n.Address, cmp.Or(n.Error, "ready"))
		}
	}
}
