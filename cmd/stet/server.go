package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/web"
)

// serverOptions are what `stet server` and `stet serve` share.
type serverOptions struct {
	server.Config
	listen, cert, key, policy string
	profile                   bool
	secret                    auth.Secret
}

func (o *serverOptions) register(f *pflag.FlagSet) {
	f.StringVar(&o.listen, "listen", "127.0.0.1:7380", "host:port for laptops, the editor, the API and the metrics")
	f.StringVar(&o.cert, "tls-cert", "", "a PEM certificate, to serve with TLS")
	f.StringVar(&o.key, "tls-key", "", "its PEM key")
	f.IntVar(&o.Partitions, "partitions", 0, "the same on every server, for the cluster's life (default: 16 for each store)")
	f.StringVar(&o.policy, "compaction", "pinned", "which old cuts to honour: pinned, settled or off")
	f.DurationVar(&o.EraseWithin, "erase-within", server.DefaultEraseWithin, "how long deleted text may stay stored; stores must --sweep in a quarter of it")
	f.DurationVar(&o.KeepVersions, "keep-versions", versions.DefaultLifetime, "how long to keep automatic versions, and the deleted text in them; 0 makes none")
	f.DurationVar(&o.Settle, "settle", server.DefaultSettle, "cut a manuscript that has been quiet this long, if that frees anything")
	f.Float64Var(&o.CutShare, "cut-share", server.DefaultCutShare, "cut a busy manuscript when that frees this share of its snapshot")
	f.IntVar(&o.CutMin, "cut-min", server.DefaultCutMin, "and at least this many bytes")
	f.DurationVar(&o.Linger, "linger", server.DefaultLinger, "the least time between a partition's commits")
	f.DurationVar(&o.WriteInterval, "write-interval", server.DefaultWriteInterval, "the time between writes to a laptop that gets many edits; longer costs less")
	f.BoolVar(&o.LogCuts, "log-cuts", false, "log what each cut keeps")
	f.BoolVar(&o.profile, "profile", false, "serve /debug/pprof, to anybody")
}

func init() {
	var o serverOptions
	var stores, link, secretFile string
	cmd := &cobra.Command{
		Use:   "server",
		Short: "Run one editing server",
		Long: "Run one editing server. It keeps nothing on disk, takes any laptop, and shares the partitions with the\n" +
			"other servers that use the same stores. On SIGTERM it hands its work over before it exits.",
		Example: "  stet server --secret-file secret --stores a:7400,b:7400,c:7400 --listen :7380 --link :7390 --advertise d:7390",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.secret, err = auth.LoadSecret(secretFile); err != nil {
				return err
			}
			links, err := net.Listen("tcp", link)
			if err != nil {
				return err
			}
			defer links.Close()
			if o.Addr == "" && links.Addr().(*net.TCPAddr).IP.IsUnspecified() {
				return errors.New("--link listens on every address: say with --advertise which one the other servers should dial")
			}
			o.Addr = cmp.Or(o.Addr, links.Addr().String())
			o.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)).With("server", o.Addr)
			if o.Stores, err = dialStores(cmd.Context(), stores, o.secret, o.Logger); err != nil {
				return err
			}
			return o.run(cmd.Context(), links, func(string) {})
		},
	}
	o.register(cmd.Flags())
	cmd.Flags().StringVar(&stores, "stores", "127.0.0.1:7400", "each store's nodes, with commas between nodes and a slash between stores")
	cmd.Flags().StringVar(&link, "link", "127.0.0.1:7390", "host:port for the other servers")
	cmd.Flags().StringVar(&o.Addr, "advertise", "", "host:port at which the other servers reach --link")
	cmd.Flags().BoolVar(&o.RelayOnly, "relay-only", false, "never own a partition; for a small machine, while others can")
	cmd.Flags().StringVar(&secretFile, "secret-file", "", "the cluster's secret")
	cmd.MarkFlagRequired("secret-file")
	root.AddCommand(cmd)
}

// dialStores connects to the stores in a --stores flag, for the rest of the process's life.
func dialStores(ctx context.Context, list string, secret auth.Secret, log *slog.Logger) (stores []store.Store, err error) {
	for group := range strings.SplitSeq(list, "/") {
		client, err := store.Dial(ctx, strings.Split(group, ","), secret, log)
		if err != nil {
			return nil, err
		}
		stores = append(stores, client)
	}
	return stores, nil
}

// run serves until the context ends, and then drains. It calls ready with its URL once laptops can sync.
func (o *serverOptions) run(ctx context.Context, links net.Listener, ready func(url string)) (err error) {
	if o.Policy, err = text.ParsePolicy(o.policy); err != nil {
		return err
	}
	listener, url, err := o.listener()
	if err != nil {
		return err
	}
	defer listener.Close()
	o.Partitions = cmp.Or(o.Partitions, server.PartitionsPerStore*len(o.Stores))
	var access *api.Access
	if err = server.CheckLayout(ctx, o.Stores, o.Partitions); err == nil {
		access, err = api.LoadAccess(ctx, o.secret, o.Stores[0])
	}
	if ctx.Err() != nil {
		return nil // told to stop while it waited for the store
	} else if err != nil {
		return err
	}
	o.Verify, o.CutCores = access.Verify, max(1, runtime.GOMAXPROCS(0)/4)
	o.Cutters = 4 * o.CutCores
	s := server.Start(o.Config, links, o.secret.NodeTLS())

	// No connection stays for ever without a token. The API extends these for its long transfers.
	site := &http.Server{
		Handler: o.routes(ctx, s, access), ErrorLog: slog.NewLogLogger(o.Logger.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ConnState: server.ConnState,
	}
	defer site.Close()
	go site.Serve(listener)
	for !s.Ready() && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	if ctx.Err() == nil {
		o.Logger.Info("ready", "url", url)
		ready(url)
	}
	<-ctx.Done()
	o.Logger.Info("draining")
	s.Drain()
	return nil
}

func (o *serverOptions) listener() (net.Listener, string, error) {
	plain, err := net.Listen("tcp", o.listen)
	if err != nil {
		return nil, "", fmt.Errorf("%w; choose another address with --listen", err)
	}
	if o.cert == "" && o.key == "" {
		return server.Listener(plain), "http://" + plain.Addr().String(), nil
	}
	pair, err := tls.LoadX509KeyPair(o.cert, o.key)
	if err != nil {
		return nil, "", errors.Join(err, plain.Close())
	}
	return server.TLSListener(plain, pair), "https://" + plain.Addr().String(), nil
}

func (o *serverOptions) routes(ctx context.Context, s *server.Server, access *api.Access) http.Handler {
	s.Metrics().MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	mux.HandleFunc("GET /v1/sync", s.ServeSync)
	api.Mount(ctx, mux, s, o.Config, access)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.Metrics(), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !s.Ready() {
			http.Error(w, "draining, cut off from the store, or a partition has no owner", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	if o.profile {
		serveProfiles(mux)
	}
	return mux
}

func serveProfiles(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}
