package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// How many anchors one request may make, and how many it may name.
const (
	maxNewAnchors = 1000
	maxAnchors    = 10_000
)

// Anchoring asks for an anchor on each of some ranges.
type Anchoring struct {
	Ranges []text.Quote `json:"ranges"`
}

// Anchors lists some.
type Anchors struct {
	Anchors []string `json:"anchors"`
}

// FoundAnchors says where the words of each are.
type FoundAnchors struct {
	Found []text.Anchored `json:"found"`
}

// DroppedAnchors says how many a request has dropped.
type DroppedAnchors struct {
	Dropped int `json:"dropped"`
}

func (a *API) addAnchors(r *request) error {
	var body Anchoring
	if err := r.decode(&body); err != nil {
		return err
	} else if len(body.Ranges) > maxNewAnchors {
		return fail(http.StatusRequestEntityTooLarge, "a request may make at most %d anchors", maxNewAnchors)
	}
	made, writes := Anchors{[]string{}}, r.claims.Level(r.name) >= auth.Write
	err := a.annotate(r, r.name, func(_ context.Context, v *importer.Laptop) error {
		random, names := r.random(), make([]uint64, len(body.Ranges))
		for i, words := range body.Ranges {
			names[i] = random()
			made.Anchors = append(made.Anchors, v.AnchorFor(names[i], words.Text))
		}
		if r.effects.Earlier(v.Ledger(), r.key) != nil {
			return nil
		} else if writes {
			v.Once("")
		}
		found, err := v.Doc().FindAnchors(made.Anchors)
		isRepeat := slices.ContainsFunc(found, func(f text.Anchored) bool { return f.State != text.Gone })
		for i, f := range found {
			if f.State != text.Gone {
				continue
			} else if _, err := v.AddAnchor(names[i], body.Ranges[i]); err != nil && !isRepeat {
				return err // and none is sent
			}
		}
		return err
	})
	if err == nil && !writes && r.key != 0 { // a commenter's edits are admitted one by one, so the receipt follows them
		err = a.annotate(r, r.name, func(_ context.Context, v *importer.Laptop) error { v.Once(""); return nil })
	}
	if err != nil {
		return err
	}
	return r.reply(http.StatusCreated, made)
}

func (r *request) anchors() ([]string, error) {
	var body Anchors
	err := r.decode(&body)
	if err == nil && len(body.Anchors) > maxAnchors {
		err = fail(http.StatusRequestEntityTooLarge, "a request may name at most %d anchors", maxAnchors)
	}
	return body.Anchors, err
}

func (a *API) findAnchors(r *request) error {
	anchors, err := r.anchors()
	if err != nil {
		return err
	}
	var answer FoundAnchors
	err = a.convert(r.ctx, r, needs{}, func() error {
		doc, err := a.importer.Read(r.ctx, r.job)
		if err == nil {
			answer.Found, err = doc.FindAnchors(anchors)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, answer)
}

func (a *API) dropAnchors(r *request) error {
	anchors, err := r.anchors()
	if err != nil {
		return err
	}
	return r.done(a.annotate(r, r.name, func(_ context.Context, v *importer.Laptop) error { return v.DropAnchors(anchors) }))
}

// dropAllAnchors clears up after a program that has lost its strings. Nothing else can, since no reading shows anchors.
func (a *API) dropAllAnchors(r *request) error {
	var result DroppedAnchors
	err := a.annotate(r, r.name, func(_ context.Context, v *importer.Laptop) error {
		if first := v.Once(""); first != nil {
			result.Dropped = int(first.Deleted)
			return nil
		}
		_, err := v.Act(false, func(by text.Author) (edits []text.Edit, err error) {
			result.Dropped, edits, err = v.Doc().DropAnyAnchors(by, maxAnchors)
			return edits, err
		})
		v.Answer(manuscriptlog.Outcome{Deleted: uint64(result.Dropped)})
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}
