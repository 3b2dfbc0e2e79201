package tcp

import "net/http"

// HTTPTransport returns a transport for calls to the publisher's systems, on which a request that times out takes its connection
// with it. So it speaks only HTTP/1.1: HTTP/2 would send all later requests down a connection that a balancer has forgotten.
func HTTPTransport() *http.Transport {
	usual := http.DefaultTransport.(*http.Transport)
	t := &http.Transport{
		Proxy: usual.Proxy, DialContext: usual.DialContext, Protocols: new(http.Protocols),
		IdleConnTimeout: usual.IdleConnTimeout, TLSHandshakeTimeout: usual.TLSHandshakeTimeout,
	}
	t.Protocols.SetHTTP1(true)
	return t
}
