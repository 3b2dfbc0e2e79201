package api

import (
	"context"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// The feed stores nothing. Each of the store's groups can list the files that were written since a position, and a cursor is
// one such position for each. So it lists states and not events, and no cursor expires. See journal/the-feed.md.

// A Feed is a page of the manuscripts that have changed.
type Feed struct {
	Changes []Changed `json:"changes"`
	Cursor  string    `json:"cursor"`
	HasMore bool      `json:"has_more"`
}

// Changed is one of those.
type Changed struct {
	Manuscript string    `json:"manuscript"`
	Revision   uint64    `json:"revision"`
	Changed    time.Time `json:"changed,omitzero"`
	Deleted    bool      `json:"deleted"`
}

// A feedPlace is how far one group's changes have been listed, and in which of its histories.
type feedPlace struct {
	upto uint64
	seen store.History
}

const cursorFormat = 1

var errOtherHistory = fail(http.StatusGone, "the cursor is from another cluster, or from before a restore; start again without one, and forget the revisions")

func decodeCursor(cursor string, groups int) ([]feedPlace, error) {
	if cursor == "" {
		return make([]feedPlace, groups), nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(cursor)
	in := &wire.Reader{Rest: raw}
	in.Require(in.Uint() == cursorFormat)
	places := wire.List(in, func() feedPlace { return feedPlace{in.Upto(1 << 62), store.ReadHistory(in)} })
	if err != nil || in.Err != nil || len(in.Rest) > 0 {
		return nil, fail(http.StatusBadRequest, "the cursor is none that this call has given")
	} else if len(places) != groups {
		return nil, errOtherHistory
	}
	return places, nil
}

func encodeCursor(places []feedPlace) string {
	var w wire.Writer
	w.Uint(cursorFormat)
	w.Int(len(places))
	for _, p := range places {
		w.Uint(p.upto)
		p.seen.Write(&w)
	}
	return base64.RawURLEncoding.EncodeToString(w)
}

func (a *API) changes(r *request) error {
	places, err := decodeCursor(r.URL.Query().Get("cursor"), a.partitions)
	if err != nil {
		return err
	}
	claims, err := a.listing(r)
	if err != nil {
		return err
	}
	pages, reads := make([]store.Changes, len(places)), make([]store.ReadSet, len(places))
	err = parallel(r.ctx, len(places), func(ctx context.Context, i int) (err error) {
		p := places[i]
		query := store.ChangeQuery{Group: a.partitions + i, Partitions: a.partitions, OfAll: true, Since: p.upto, After: p.upto, Seen: p.seen}
		pages[i], err = a.store.Changes(reads[i].Follow(ctx), query)
		return err
	})
	if errors.Is(err, store.ErrConflict) {
		return errOtherHistory
	} else if err != nil {
		return err
	}

	feed := Feed{Changes: []Changed{}}
	var groups []int // of the changes
	var taken []int
	for _, i := range rand.Perm(len(places)) { // so that a busy group starves no other
		if len(feed.Changes) >= maxPage {
			feed.HasMore = true
			break
		}
		for _, c := range pages[i].Logs { // even if it was only trimmed: that may have followed a write which no page has had
			if c.Kind == store.Manuscript && claims.Level(c.Name) >= auth.Read && !strings.HasSuffix(c.Name, comments) {
				feed.Changes, groups = append(feed.Changes, Changed{Manuscript: c.Name}), append(groups, i)
			}
		}
		taken, feed.HasMore = append(taken, i), feed.HasMore || pages[i].More
	}
	err = parallel(r.ctx, len(feed.Changes), func(ctx context.Context, i int) error {
		return a.describeChange(reads[groups[i]].Follow(ctx), &feed.Changes[i]) // so the cursor is void once a revision is
	})
	if err != nil {
		return err
	}
	for _, i := range taken {
		places[i] = feedPlace{pages[i].Upto, reads[i].Seen()}
	}
	feed.Changes = slices.DeleteFunc(feed.Changes, func(c Changed) bool { return c.Manuscript == "" })
	feed.Cursor = encodeCursor(places)
	return r.reply(http.StatusOK, feed)
}

// describeChange completes one that has only its name, or clears that if there never was such a manuscript.
func (a *API) describeChange(ctx context.Context, c *Changed) error {
	head, err := catalog.FileOf(a.store, c.Manuscript).Head(ctx)
	if err != nil {
		return err
	}
	c.Revision, c.Deleted = head.Ledger.Revision(), !exists(head.Ledger)
	if !head.Ledger.Exists() && !head.Ledger.Erased {
		c.Manuscript = ""
	} else if changed := head.LastChange(); changed > 0 && !c.Deleted {
		c.Changed = unix(changed)
	}
	return nil
}
