package main

import (
	"github.com/stetsync/stet/internal/lab/audit"
	"github.com/stetsync/stet/internal/lab/calls"
	"github.com/stetsync/stet/internal/lab/chaos"
)

func init() {
	root.AddCommand(chaos.Command(stetBeside()), audit.Command(stetBeside()), calls.Command(stetBeside()))
}
