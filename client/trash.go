package client

import (
	"context"
	"net/http"

	"github.com/stetsync/stet/internal/protocol"
)

// Trash has the service put a manuscript and its comments in the trash. That needs admin access. Laptops are refused with Deleted
// meanwhile, and keep their copies and edits.
func (l *Laptop) Trash(ctx context.Context, name string) error {
	return l.callWithoutBody(ctx, name, "/trash")
}

// Untrash brings a manuscript back from the trash. It is no error if it is not there.
func (l *Laptop) Untrash(ctx context.Context, name string) error {
	if err := l.callWithoutBody(ctx, name, "/untrash"); err != nil {
		return err
	}
	l.do(func() { l.useToken(l.options.Token) }) // so that it asks again at once
	return nil
}

func (l *Laptop) callWithoutBody(ctx context.Context, name, call string) error {
	_, _, err := l.callAPI(ctx, http.MethodPost, "manuscripts/"+protocol.NameInPath(name)+call, nil, http.Header{})
	return err
}
