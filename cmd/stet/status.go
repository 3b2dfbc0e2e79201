package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
)

func init() {
	var ignoreArchive bool
	cmd := remoteCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the cluster's servers, partitions and stores",
		Long: "Show the servers that answer a roll call, who owns each partition, and how the stores answer. It fails unless\n" +
			"every partition has an owner that every server reaches, every store node is ready and no manuscript is stuck or\n" +
			"waits after a loss, so a rolling restart can wait on it.\n" +
			"It also fails while a store node is late in erasing deleted text.\n" +
			"With zones, it also fails unless the store could do without any one of them.\n" +
			"With an archive, it also fails while that is failing, incomplete, or over 30 s behind.\n\n" +
			"It also lists the subjects that have lately met a limit, and the release that each node runs.",
		Args: cobra.NoArgs,
	}, func(r *remote, _ []string) error {
		var c api.Cluster
		if err := r.call(http.MethodGet, "cluster", nil, &c); err != nil {
			return err
		}
		c.Judge()
		err := r.print(c, func(w io.Writer) { printCluster(w, c) })
		for _, p := range c.Problems {
			if err == nil && !(ignoreArchive && p.Part == "archive") {
				return errors.New(statusAdvice[p.Part])
			}
		}
		return err
	})
	// --ignore-archive lets a rolling restart go on in an outage of the archive, or during its first upload. It is off because a
	// monitor would then miss that nothing is being copied. See journal/witness.md.
	cmd.Flags().BoolVar(&ignoreArchive, "ignore-archive", false, "succeed even if the archive is failing or far behind")
}

// statusAdvice is what status fails with, by the part that has a problem.
var statusAdvice = map[string]string{
	"cluster":  "the cluster is not healthy; see docs/operating.md",
	"recovery": "edits wait for the laptops that hold what the store has lost; see stet recovery",
	"archive":  "the archive is not keeping up, so losing the cluster now would cost more than seconds; --ignore-archive judges the rest alone",
}

func printLoss(w io.Writer, loss *api.Loss) {
	fmt.Fprintf(w, "\nSAVED EDITS MAY HAVE BEEN LOST, as was noticed at %s.\n", loss.Noticed.Local().Format(time.DateTime))
	fmt.Fprintln(w, `Laptops are bringing them back. "stet recovery" shows which are still away.`)
	if len(loss.Waiting) == 0 {
		return
	}
	fmt.Fprintln(w, "\nMANUSCRIPT WHOSE EDITS WAIT\tLAPTOPS AWAY")
	for _, m := range loss.Waiting {
		fmt.Fprintf(w, "%q\t%d\n", m.Name, m.Laptops)
	}
	fmt.Fprintln(w, `To save now could shut those laptops out. "stet recovery NAME --end" ends the wait, and gives up an exact recovery.`)
}

func printTroubles(w io.Writer, c api.Cluster) {
	if c.Loss != nil {
		printLoss(w, c.Loss)
	}
	if len(c.Stuck) > 0 {
		fmt.Fprintln(w, "\nSTUCK MANUSCRIPT\tWHY")
		for _, m := range c.Stuck {
			fmt.Fprintf(w, "%q\t%s\n", m.Name, m.Reason)
		}
		fmt.Fprintln(w, `Put one right with "stet versions restore NAME VERSION --discard", or "stet delete NAME".`)
		fmt.Fprintln(w, `"stet versions list NAME --stored-only" shows its versions.`)
	}
	if len(c.Limited) > 0 {
		fmt.Fprintln(w, "\nLIMITED SUBJECT\tBY")
		for _, e := range c.Limited {
			fmt.Fprintf(w, "%q\t--limit-%s\n", e.Subject, e.Limit)
		}
	}
}

func printCluster(w io.Writer, c api.Cluster) {
	owned, zones := map[string][]int{}, map[string][]string{}
	for _, p := range c.Partitions {
		owned[p.Owner] = append(owned[p.Owner], p.Number)
	}
	fmt.Fprintln(w, "SERVER\tSTATE\tLAPTOPS")
	for _, s := range c.Servers {
		fmt.Fprintf(w, "%s\t%s\t%d\n", s.Address, cmp.Or(s.Error, map[bool]string{false: "up", true: "draining"}[s.Draining]), s.Laptops)
		zones[s.Zone] = append(zones[s.Zone], s.Address)
	}
	printTroubles(w, c)
	fmt.Fprintln(w, "\nOWNER\tPARTITIONS")
	for _, owner := range slices.Sorted(maps.Keys(owned)) {
		fmt.Fprintf(w, "%s\t%v\n", cmp.Or(owner, "nobody"), owned[owner])
	}
	fmt.Fprintln(w, "\nSTORE\tSTATE")
	fmt.Fprintf(w, "as a whole\t%s\n", cmp.Or(c.Store.Error, fmt.Sprintf("read in %.1f ms", c.Store.Read)))
	for _, n := range c.Store.Nodes {
		fmt.Fprintf(w, "%s\t%s\n", n.Address, nodeState(n.Error, n.Warning))
		zones[n.Zone] = append(zones[n.Zone], n.Address)
	}
	printZones(w, zones, c.Store.LeaderZone, c.Store.ZoneError)
	printCopies(w, c)
	fmt.Fprintln(w, "\nRELEASE\tNODES")
	for _, release := range slices.Sorted(maps.Keys(c.Releases)) {
		fmt.Fprintf(w, "%s\t%s\n", release, abridge(c.Releases[release]))
	}
}

// printCopies says what would be left if every disk were lost.
func printCopies(w io.Writer, c api.Cluster) {
	if c.Store.Error != "" {
		return // so that is not known
	}
	archive, backup := "none", "none"
	if a := c.Archive; a != nil {
		archive = fmt.Sprintf("%s, %.1f s behind", a.Location, a.Lag)
		if a.Error != "" {
			archive += "; FAILING: " + a.Error
		}
	}
	if !c.NewestBackup.IsZero() {
		backup = c.NewestBackup.Local().Format(time.DateTime)
	}
	fmt.Fprintf(w, "\nCOPY\tSTATE\narchive\t%s\nnewest backup\t%s\n", archive, backup)
	if c.Burdened > 0 {
		fmt.Fprintf(w, "Absent laptops weigh on %d open manuscript(s). An archive would spare their co-editors that, and save storage. See --archive.\n", c.Burdened)
	}
	if c.Unprotected() {
		fmt.Fprintln(w, "Warning: there is neither an archive nor a recent backup. If the disks are lost, only laptops have the text. See --archive.")
	}
}

// abridge lists the first few of what may be a thousand addresses.
func abridge(addresses []string) string {
	const most = 8
	if len(addresses) <= most {
		return strings.Join(addresses, " ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(addresses[:most], " "), len(addresses)-most)
}
