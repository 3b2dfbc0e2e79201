package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/protocol"
)

// A remote is a command's way to a server's HTTP API.
type remote struct {
	*cobra.Command
	server, token, data string
	json                bool
	header              http.Header // sent with each request
	answered            http.Header // of the last success
}

// remoteCommand adds a command that calls the API, with the flags that all of those have.
func remoteCommand(cmd *cobra.Command, run func(r *remote, args []string) error) *cobra.Command {
	r := &remote{Command: cmd}
	cmd.RunE = func(_ *cobra.Command, args []string) error { return run(r, args) }
	f := cmd.Flags()
	f.StringVar(&r.server, "server", "", "any server's URL (default: $STET_SERVER, or http://127.0.0.1:7380)")
	f.StringVar(&r.token, "token", "", "an access token (default: $STET_TOKEN, or the one that \"stet serve\" leaves in DATA/token)")
	f.StringVar(&r.data, "data", "data", "the directory of a local \"stet serve\"")
	f.BoolVar(&r.json, "json", false, "print JSON")
	root.AddCommand(cmd)
	return cmd
}

func manuscriptPath(name string) string {
	return "manuscripts/" + protocol.NameInPath(name)
}

func (r *remote) base() string {
	base := strings.TrimSuffix(cmp.Or(r.server, os.Getenv("STET_SERVER"), "127.0.0.1:7380"), "/")
	if !strings.Contains(base, "://") {
		base = "http://" + base
	}
	return base
}

func (r *remote) tokenFor(host string) (string, error) {
	if token := cmp.Or(r.token, os.Getenv("STET_TOKEN")); token != "" {
		return token, nil
	}
	// The local token is not sent to another machine unless it is asked for.
	local := host == "127.0.0.1" || host == "localhost" || r.Flags().Changed("data")
	b, err := os.ReadFile(filepath.Join(r.data, "token"))
	if err != nil || !local {
		return "", errors.New("no token: give --token or set STET_TOKEN, or name the directory of `stet serve` with --data")
	}
	return string(b), nil
}

// open sends a request, and returns the body of a successful answer.
func (r *remote) open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	server, err := url.Parse(r.base())
	if err != nil {
		return nil, err
	}
	token, err := r.tokenFor(server.Hostname())
	if err != nil {
		return nil, err
	}
	req, err := apicall.NewRequest(ctx, method, r.base()+"/v1/", path, strings.TrimSpace(token), body)
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, r.header)
	resp, err := sendPatiently(req, r.base()+"/healthz")
	if err != nil {
		return nil, fmt.Errorf("%w; start `stet serve`, or name a running server with --server", err)
	}
	if resp.StatusCode < 300 {
		for _, line := range resp.Header.Values(api.LostHeader) {
			fmt.Fprintln(r.ErrOrStderr(), "Not kept:", line)
		}
		if resp.Header.Get(api.ArchivedHeader) == "false" {
			fmt.Fprintln(r.ErrOrStderr(), "Warning: this is saved, but the archive is not known to have it; see `stet status`.")
		}
		r.answered = resp.Header
		return resp.Body, nil
	}
	defer resp.Body.Close()
	failure := api.Error{Status: resp.StatusCode}
	if json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(&failure) != nil || failure.Message == "" {
		return nil, fmt.Errorf("%s answered %d, with a reason that cannot be read", r.base(), resp.StatusCode)
	} else if failure.Code == problem.NotStet {
		return nil, fmt.Errorf("%s (see --server)", failure.Message)
	}
	return nil, &failure
}

// encodeBody leaves bytes as they are, and makes anything else JSON.
func encodeBody(body any) []byte {
	data, raw := body.([]byte)
	if !raw && body != nil {
		data, _ = json.Marshal(body)
	}
	return data
}

// call sends a body, and decodes the answer unless that is nil.
func (r *remote) call(method, path string, body, answer any) error {
	in, err := r.open(r.Context(), method, path, encodeBody(body))
	if err != nil {
		return err
	}
	defer in.Close()
	if answer == nil {
		return nil
	}
	return json.NewDecoder(in).Decode(answer)
}

// print writes a result as JSON, or has it written for people, in columns where there are tabs.
func (r *remote) print(result any, forPeople func(w io.Writer)) error {
	return printResult(r.OutOrStdout(), r.json, result, forPeople)
}

func printResult(out io.Writer, asJSON bool, result any, forPeople func(w io.Writer)) error {
	if asJSON {
		return json.NewEncoder(out).Encode(result)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	forPeople(w)
	return w.Flush()
}

func byteSize(n int64) string {
	switch {
	case n >= 1e9:
		return fmt.Sprintf("%.1f GB", float64(n)/1e9)
	case n >= 1e6:
		return fmt.Sprintf("%.1f MB", float64(n)/1e6)
	case n >= 1e3:
		return fmt.Sprintf("%.1f kB", float64(n)/1e3)
	}
	return fmt.Sprintf("%d B", n)
}

// showProgress says every second how far long work has come, until stop is called. Quick work prints nothing.
func showProgress(cmd *cobra.Command, doing string) (update func(done, total int), stop func()) {
	var mu sync.Mutex
	var count string
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		for started := time.Now(); ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
			mu.Lock()
			fmt.Fprintf(cmd.ErrOrStderr(), "%s%s (%v)\n", doing, count, time.Since(started).Round(time.Second))
			mu.Unlock()
		}
	})
	return func(done, total int) {
		mu.Lock()
		defer mu.Unlock()
		count = fmt.Sprintf(": %d of %d manuscripts", done, total)
	}, func() { cancel(); printer.Wait() }
}
