package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/limits"
)

// registerLimits adds the flags of every limit. Each kind of node takes them all, so that all can be given the same.
func registerLimits(f *pflag.FlagSet, c *limits.Config) {
	*c = limits.Defaults
	add := func(limit limits.Limit, value pflag.Value, usage string) { f.Var(value, "limit-"+string(limit), usage) }
	add(limits.Laptops, positive[int]{&c.Laptops}, "laptops that one subject may have in one manuscript")
	add(limits.Manuscripts, positive[int]{&c.Manuscripts}, "manuscripts that one subject may create in 30 days")
	add(limits.Stored, positive[int]{&c.StoredMiB}, "MiB of edits, images and named versions that one subject may add in 30 days")
	add(limits.Work, positive[float64]{&c.Work}, "the share of a core that one subject's edits to a manuscript may cost each replica")
	add(limits.Rate, positive[int]{&c.RateMiB}, "MiB that one subject may send to one server in a second")
	add(limits.Connections, positive[int]{&c.Connections}, "connections that one subject may have to one server")
	add(limits.Buffered, positive[int]{&c.BufferedMiB}, "MiB that one node may hold in memory for one subject, of each kind")
	add(limits.Anonymous, positive[int]{&c.Anonymous}, "connections that one server keeps before they show a token")
}

// positive is a flag's value that must be above 0.
type positive[T int | float64] struct{ value *T }

func (p positive[T]) Type() string   { return "number" }
func (p positive[T]) String() string { return fmt.Sprint(*p.value) }

func (p positive[T]) Set(s string) error {
	number, err := strconv.ParseFloat(s, 64)
	if err != nil || !(number >= 0.001 && number <= 1e9) || T(number) == 0 {
		return errors.New("want a number above 0, up to 1e9; to do without the limit, make it that large")
	}
	*p.value = T(number)
	return nil
}
