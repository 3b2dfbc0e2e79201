package main

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/partition"
	"github.com/stetsync/stet/internal/provider"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// publisherOptions join Stet to the publisher's own systems; see docs/access.md.
type publisherOptions struct {
	oidc                    provider.Config
	accessHook, webhook     string
	accessTTL, webhookEvery time.Duration
	secretFile              string
	metrics                 []prometheus.Collector
}

func (p *publisherOptions) registerRelay(f *pflag.FlagSet) {
	// The --oidc flags let people sign in with the publisher's own accounts; the gain was not measured. They are off
	// because they need your provider. Set --oidc-issuer if you have one, and --oidc-client-id for "Sign in" in the
	// editor. See journal/publishers-systems.md.
	f.StringVar(&p.oidc.Issuer, "oidc-issuer", "", "accept tokens from this OpenID Connect provider")
	f.StringVar(&p.oidc.Audience, "oidc-audience", "", "the audience that those tokens must have (default: --oidc-client-id)")
	f.StringVar(&p.oidc.ClientID, "oidc-client-id", "", "the public client as which the editor signs in")
	f.StringVar(&p.oidc.Scope, "oidc-scope", "openid profile offline_access", "the scopes that the editor asks for")
	f.StringToStringVar(&p.oidc.Params, "oidc-param", nil, "more parameters for the editor's sign-in, such as resource=URI")
	// --access-hook lets your backend grant and withdraw access, so that tokens need list no grants. It is off because
	// it needs that backend. Turn it on if permissions live there. The gain was not measured. With both hooks the nodes
	// used 5 to 8% more at the peak (journal/scaling.md). See journal/publishers-systems.md.
	f.StringVar(&p.accessHook, "access-hook", "", "the URL to ask what the holder of a token without grants may do")
	f.DurationVar(&p.accessTTL, "access-ttl", hooks.DefaultTTL, "the longest time for which an answer of the access hook is used")
}

func (p *publisherOptions) registerOwner(f *pflag.FlagSet) {
	// --webhook saves your systems from polling for changes. It is off because it needs a receiver. Turn it on if they
	// act on changes. The gain was not measured; for the cost see --access-hook. See journal/publishers-systems.md.
	f.StringVar(&p.webhook, "webhook", "", "the URL to tell of changed manuscripts; give it to every store node")
	f.DurationVar(&p.webhookEvery, "webhook-every", hooks.DefaultEvery, "how long a manuscript's changes are gathered into one webhook")
}

func (p *publisherOptions) registerShared(f *pflag.FlagSet) {
	f.StringVar(&p.secretFile, "hook-secret-file", "", "the whsec_ secrets that sign webhooks and questions to the access hook, one on each line")
}

func (p *publisherOptions) endpoint(address string) (*hooks.Endpoint, error) {
	if p.secretFile == "" {
		return nil, errors.New("calls to a backend are signed, so give --hook-secret-file too")
	}
	return hooks.NewEndpoint(address, p.secretFile)
}

// prepareWebhooks gives each partition an outbox, if there is a webhook.
func (p *publisherOptions) prepareWebhooks(cfg *server.Config) error {
	if p.webhook == "" {
		return nil
	}
	if p.webhookEvery <= 0 {
		return errors.New("--webhook-every must be positive")
	}
	endpoint, err := p.endpoint(p.webhook)
	if err != nil {
		return err
	}
	webhooks := hooks.NewWebhooks(endpoint, p.webhookEvery, cfg.Logger)
	cfg.Outbox = func(savedIn store.Log) partition.Outbox { return webhooks.Outbox(cfg.Store, savedIn) }
	p.metrics = append(p.metrics, webhooks.Calls, webhooks.Waiting)
	return nil
}

// prepareAccess adds the provider and the access hook, if there are any.
func (p *publisherOptions) prepareAccess(ctx context.Context, cfg *server.Config, access *api.Access) (err error) {
	if p.oidc.Issuer != "" {
		p.oidc.Audience = cmp.Or(p.oidc.Audience, p.oidc.ClientID)
		if access.Provider, err = provider.Start(ctx, p.oidc, cfg.Logger); err != nil {
			return err
		}
	} else if p.oidc.Audience != "" || p.oidc.ClientID != "" {
		return errors.New("give --oidc-issuer too")
	}
	if p.accessHook == "" {
		return nil
	}
	if p.accessTTL < time.Second {
		return errors.New("--access-ttl must be at least 1s")
	}
	endpoint, err := p.endpoint(p.accessHook)
	if err != nil {
		return err
	}
	access.Hook = hooks.NewAccess(endpoint, p.accessTTL, cfg.Logger)
	cfg.AskHook = access.Hook.Level
	p.metrics = append(p.metrics, access.Hook.Calls)
	return nil
}

// tokenOrigin returns the origin from which the editor fetches tokens, or "" while there is none.
func tokenOrigin(p *provider.Provider) string {
	if p == nil || p.ClientID == "" {
		return ""
	}
	u, err := url.Parse(p.Endpoints().Token)
	if err != nil || u.Host == "" {
		return ""
	}
	return u.Scheme + "://" + u.Host
}
