// Package hooks calls the publisher's backend: to ask what somebody may do with a manuscript (access.go), and to tell
// it which manuscripts have changed (outbox.go). Both are signed by the Standard Webhooks convention.
package hooks

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/tcp"
)

const (
	connections = 64      // to one endpoint
	maxAnswer   = 4 << 20 // bytes
)

// An Endpoint is an address in the backend. Only an operator's flags name one.
type Endpoint struct {
	url     string
	signers []*standardwebhooks.Webhook
	client  *http.Client
}

// LoadSecrets reads a file with a signing secret on each line. While a secret is being replaced it has two.
func LoadSecrets(path string) ([]*standardwebhooks.Webhook, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the hooks' secret: %w", err)
	}
	const shortest = len("whsec_") + 32 // 24 bytes in base64
	malformed := fmt.Errorf("each line of %s must be whsec_ and then at least 24 random bytes in base64", path)
	var signers []*standardwebhooks.Webhook
	for _, secret := range strings.Fields(string(text)) {
		signer, err := standardwebhooks.NewWebhook(secret)
		if err != nil || !strings.HasPrefix(secret, "whsec_") || len(secret) < shortest {
			return nil, malformed
		}
		signers = append(signers, signer)
	}
	if len(signers) == 0 {
		return nil, malformed
	}
	return signers, nil
}

// NewEndpoint returns an endpoint whose requests are signed with every secret in a file.
func NewEndpoint(address, secretFile string) (*Endpoint, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http or https URL", address)
	}
	signers, err := LoadSecrets(secretFile)
	if err != nil {
		return nil, err
	}
	transport := tcp.HTTPTransport()
	transport.MaxConnsPerHost = connections
	transport.MaxIdleConnsPerHost = connections
	// Following a redirect would let the backend send our requests to any address in our network.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Endpoint{address, signers, &http.Client{Transport: transport, CheckRedirect: stay}}, nil
}

// A Message is the body of a request to the backend.
type Message struct {
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      Data      `json:"data"`
}

// Data is what a Message is about.
type Data struct {
	Subject    string `json:"subject,omitempty"`
	Manuscript string `json:"manuscript,omitempty"`
	Revision   uint64 `json:"revision,omitempty"`
	manuscriptlog.Editors
}

// The types of Message.
const (
	AccessCheck       = "access.check"
	AccessList        = "access.list"
	ManuscriptChanged = "manuscript.changed"
	ManuscriptDeleted = "manuscript.deleted"
)

// post sends a message once, and returns the answer's body. Any status but 2xx is an error.
func (e *Endpoint) post(ctx context.Context, id string, m Message) ([]byte, error) {
	body, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	signatures := make([]string, len(e.signers))
	for i, signer := range e.signers {
		if signatures[i], err = signer.Sign(id, now, body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if response.StatusCode/100 != 2 {
		return nil, refusal{response.StatusCode, response.Header.Get("Retry-After")}
	}
	return answer, err
}

// A refusal is an answer with any status but 2xx.
type refusal struct {
	status     int
	retryAfter string
}

func (r refusal) Error() string { return fmt.Sprintf("the backend answered with status %d", r.status) }

// rest returns for how long the backend wants no request at all, by the advice of Standard Webhooks. One that is gone is
// still asked now and then, since a change is never given up.
func (r refusal) rest() time.Duration {
	if seconds, err := strconv.ParseUint(r.retryAfter, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, longestRetry)
	}
	if date, err := http.ParseTime(r.retryAfter); err == nil {
		return min(time.Until(date), longestRetry)
	}
	switch r.status {
	case http.StatusGone:
		return longestRetry
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusGatewayTimeout:
		return firstRetry
	}
	return 0
}
