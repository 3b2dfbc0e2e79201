package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// spanVar is DurationVar for a flag that must not be negative.
func spanVar(f *pflag.FlagSet, into *time.Duration, name string, value time.Duration, usage string) {
	f.DurationVar(into, name, value, usage)
	flag := f.Lookup(name)
	if flag.Value = (span{flag.Value}); value == 0 {
		flag.DefValue = "0" // which the help leaves out
	}
}

type span struct{ pflag.Value }

func (s span) Set(value string) error {
	if strings.HasPrefix(value, "-") {
		return errors.New("it must not be negative")
	}
	return s.Value.Set(value)
}
