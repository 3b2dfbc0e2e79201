package main

import (
	"net"
	"net/http"
	"slices"

	"github.com/spf13/pflag"
)

// monitors are the networks that may read a node's metrics.
type monitors []net.IPNet

var privateNetworks = []string{"127.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7"}

// proxyHeaders show that a request's address is only that of a proxy.
var proxyHeaders = []string{"Forwarded", "X-Forwarded-For", "X-Real-Ip"}

func (m *monitors) register(f *pflag.FlagSet) {
	for _, cidr := range privateNetworks {
		_, network, _ := net.ParseCIDR(cidr)
		*m = append(*m, *network)
	}
	f.IPNetSliceVar((*[]net.IPNet)(m), "metrics-from", *m, "the networks that may read /metrics, though never through a proxy")
}

func (m *monitors) only(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.RemoteAddr)
		isListed := slices.ContainsFunc(*m, func(network net.IPNet) bool { return network.Contains(net.ParseIP(host)) })
		if !isListed || slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil }) {
			http.Error(w, "the metrics are served only to the networks in --metrics-from, and not through a proxy", http.StatusForbidden)
			return
		}
		serve(w, r)
	}
}
