// Command stetlab tests and measures Stet. It is for those who work on Stet, and no part of a deployment.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

// root is the top command. Each file in this package adds its own commands to it.
var root = &cobra.Command{
	Use:           "stetlab",
	Short:         "Test and measure Stet: play workloads, check readings, and break clusters",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// stetBeside returns the path of the stet binary in this program's directory, where make build puts both.
func stetBeside() string {
	self, err := os.Executable()
	if err != nil {
		return "stet"
	}
	return filepath.Join(filepath.Dir(self), "stet")
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "stetlab:", err)
		os.Exit(1)
	}
}
