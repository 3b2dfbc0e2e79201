package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stetsync/stet/internal/durable"
)

// InfoFile is the file in a cluster's directory that holds its Info, for as long as it is running.
const InfoFile = "cluster.json"

// The roles of a node.
const (
	Store  = "store"
	Server = "server"
)

// Info is what a client needs to use and watch a cluster.
type Info struct {
	Servers    []string `json:"servers"`
	Token      string   `json:"token"` // grants everything
	SecretFile string   `json:"secret_file,omitempty"`
	Nodes      []Node   `json:"nodes"`
}

// A Node is one process of a cluster.
type Node struct {
	Role     string `json:"role"`
	PID      int    `json:"pid"`
	HTTP     string `json:"http"`           // for /healthz, /readyz and /metrics; on a server, for laptops too
	Link     string `json:"link,omitempty"` // a store node's address in the cluster
	Data     string `json:"data,omitempty"`
	Log      string `json:"log,omitempty"`
	Restarts int    `json:"restarts"`
}

// ReadInfo reads a cluster's file. If it does not exist yet it waits, until ctx ends.
func ReadInfo(ctx context.Context, file string) (info Info, err error) {
	for {
		if err = readJSON(file, &info); !errors.Is(err, os.ErrNotExist) || !sleep(ctx, 50*time.Millisecond) {
			return info, err
		}
	}
}

func readJSON(file string, v any) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

// writeJSON replaces a file in one step, so that a reader never sees half of it.
func writeJSON(file string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	f, err := os.OpenFile(file+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(append(data, '\n'))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), file); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(file))
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
