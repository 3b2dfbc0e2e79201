// Package apicall is how every Go program calls the HTTP API, so that no proxy can change what a call means or answer it in
// the service's name. Its twin is web/src/api.ts.
package apicall

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/problem"
)

const (
	// MarkHeader is on every answer to a call, so that a client can tell it from a proxy's page.
	MarkHeader = "Stet-Api"

	// PathHeader repeats a call's path from after "v1/", escaped as it was sent. A proxy may decode the path itself.
	PathHeader = "Stet-Path"
)

// NewRequest returns one for a path and query, which follow an address that ends in "v1/".
func NewRequest(ctx context.Context, method, address, path, token string, body []byte) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, method, address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	path, _, _ = strings.Cut(path, "?")
	req.Header.Set(PathHeader, path)
	req.Header.Set("Authorization", "Bearer "+token)
	return req, nil
}

// busyFor is how long a call is repeated while the service says that it is busy.
const busyFor = 30 * time.Second

// Do sends a request of NewRequest's, and again whenever the service says when to come back.
func Do(client *http.Client, req *http.Request) (*http.Response, error) {
	for began := time.Now(); ; {
		resp, err := send(client, req)
		if err != nil || resp.StatusCode != http.StatusServiceUnavailable {
			return resp, err
		}
		seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16)
		pause := time.Duration(seconds) * time.Second
		if pause == 0 || time.Since(began)+pause > busyFor {
			return resp, nil
		}
		resp.Body.Close()
		select {
		case <-time.After(pause + rand.N(pause)): // those that were refused together come back apart
		case <-req.Context().Done():
			return nil, context.Cause(req.Context())
		}
		req = req.Clone(req.Context())
		if req.Body, err = req.GetBody(); err != nil {
			return nil, err
		}
	}
}

// send sends a request once. In place of an answer that is not the service's it returns a refusal with the code problem.NotStet.
// It follows no redirect, which would repeat a POST or a DELETE as a GET.
func send(client *http.Client, req *http.Request) (*http.Response, error) {
	direct := *client
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	resp, err := direct.Do(req)
	if err != nil || resp.Header.Get(MarkHeader) != "" {
		return resp, err
	}
	resp.Body.Close()
	said := fmt.Sprintf("%s answered %d, but not as Stet's API does; is it a Stet server? A gateway may want you to sign in", req.URL.Host, resp.StatusCode)
	if to, err := resp.Location(); err == nil && resp.StatusCode/100 == 3 {
		said = fmt.Sprintf("nothing was done, since %s redirects to %s://%s; if that is the server, use its address", req.URL.Host, to.Scheme, to.Host)
	}
	body, _ := json.Marshal(problem.Error{Message: said, Code: problem.NotStet})
	return &http.Response{StatusCode: statusFor(resp.StatusCode), Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(body))}, nil
}

// statusFor keeps a proxy's status if that is about the request alone. Any other would say something of a manuscript.
func statusFor(foreign int) int {
	switch foreign {
	case http.StatusUnauthorized, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests:
		return foreign
	}
	return max(foreign, http.StatusBadGateway)
}
