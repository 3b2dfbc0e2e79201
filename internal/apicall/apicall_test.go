package apicall

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

type answerer func(*http.Request) *http.Response

func (a answerer) RoundTrip(r *http.Request) (*http.Response, error) { return a(r), nil }

func TestACallIsRepeatedOnlyWhileTheServiceSaysWhenToComeBack(t *testing.T) {
	busy := http.Header{MarkHeader: {"1"}, "Retry-After": {"1"}}
	for name, c := range map[string]struct {
		refusal                      http.Header
		refusals, least, most, wants int
	}{
		"busy for a while": {busy, 3, 4, 4, 200},
		"busy for ever":    {busy, 100, 15, 31, 503},
		"down":             {http.Header{MarkHeader: {"1"}}, 1, 1, 1, 503},
		"a proxy's":        {http.Header{"Retry-After": {"1"}}, 1, 1, 1, 503},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tries int
			var last time.Time
			client := &http.Client{Transport: answerer(func(r *http.Request) *http.Response {
				if body, _ := io.ReadAll(r.Body); string(body) != "text" || time.Since(last) < time.Second {
					t.Errorf("%s: %q is sent after %v", name, body, time.Since(last))
				}
				if tries, last = tries+1, time.Now(); tries <= c.refusals {
					return &http.Response{StatusCode: 503, Header: c.refusal, Body: http.NoBody}
				}
				return &http.Response{StatusCode: 200, Header: busy, Body: http.NoBody}
			})}
			req, _ := NewRequest(t.Context(), "PUT", "http://127.0.0.1/v1/", "manuscripts/book/content", "token", []byte("text"))
			if resp, err := Do(client, req); err != nil || resp.StatusCode != c.wants || tries < c.least || tries > c.most {
				t.Errorf("%s: after %d tries it gives %v, %v", name, tries, resp, err)
			}
		})
	}
}
