package main

import (
	"errors"

	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/limits"
)

// registerLimits adds the flags of every limit. Each kind of node takes them all, so that all can be given the same.
func registerLimits(f *pflag.FlagSet, c *limits.Config) {
	d := limits.Defaults
	flag := func(limit limits.Limit) string { return "limit-" + string(limit) }
	f.IntVar(&c.Laptops, flag(limits.Laptops), d.Laptops, "laptops that one subject may have in one manuscript")
	f.IntVar(&c.Manuscripts, flag(limits.Manuscripts), d.Manuscripts, "manuscripts that one subject may create in 30 days")
	f.IntVar(&c.StoredMiB, flag(limits.Stored), d.StoredMiB, "MiB of edits, images and named versions that one subject may add in 30 days")
	f.Float64Var(&c.Work, flag(limits.Work), d.Work, "the share of a core that one subject's edits to a manuscript may cost each replica")
	f.IntVar(&c.RateMiB, flag(limits.Rate), d.RateMiB, "MiB that one subject may send to one server in a second")
	f.IntVar(&c.Connections, flag(limits.Connections), d.Connections, "connections that one subject may have to one server")
	f.IntVar(&c.BufferedMiB, flag(limits.Buffered), d.BufferedMiB, "MiB that one node may hold in memory for one subject, of each kind")
	f.IntVar(&c.Anonymous, flag(limits.Anonymous), d.Anonymous, "connections that one server keeps before they show a token")
}

func checkLimits(c limits.Config) error {
	if c.Work <= 0 || min(c.Laptops, c.Manuscripts, c.StoredMiB, c.RateMiB, c.Connections, c.BufferedMiB, c.Anonymous) <= 0 {
		return errors.New("every --limit must be above 0; to do without one, make it very large")
	}
	return nil
}
