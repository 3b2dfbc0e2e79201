package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// A zoneFlag is the value of --zone.
//
// On store nodes it lets the cluster ride out the loss of any one zone. It is off because only the operator knows what fails
// together. Turn it on wherever there are three zones or more. See journal/zones-and-healing.md.
type zoneFlag string

func (z *zoneFlag) String() string { return string(*z) }
func (z *zoneFlag) Type() string   { return "string" }

func (z *zoneFlag) Set(name string) error {
	*z = zoneFlag(name)
	return raftstore.CheckZone(name)
}

// registerPlacement adds the flags that bear on where a store keeps its replicas.
func registerPlacement(f *pflag.FlagSet, node *datanode.Config) {
	// --zone lets a whole zone fail while saving goes on. It is off because only the operator knows what fails together.
	// Turn it on if you have three zones or more. See journal/zones-and-healing.md.
	f.Var((*zoneFlag)(&node.Zone), "zone", "the zone, rack or site that this node is in; with three or more, any one may fail")
	f.DurationVar(&node.HealAfter, "heal-after", datanode.DefaultHealAfter, "how long a node may be silent before its replicas are made again on spare nodes; 0 for never")
}

// printZones lists the addresses in each zone, if there are any zones.
func printZones(w io.Writer, zones map[string][]string, preferred, problem string) {
	if delete(zones, ""); len(zones) > 0 {
		fmt.Fprintln(w, "\nZONE\tNODES")
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		fmt.Fprintf(w, "%s%s\t%s\n", zone, map[bool]string{true: " (leads)"}[zone == preferred], abridge(zones[zone]))
	}
	if problem != "" {
		fmt.Fprintf(w, "NOT SAFE: %s.\n", problem)
	}
}
