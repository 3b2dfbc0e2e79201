package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Copying names a copy.
type Copying struct {
	To string `json:"to"`
}

// Copied lists the images that a copy lacks, since the service does not have them for the original either.
type Copied struct {
	MissingImages []string `json:"missing_images"`
}

func (a *API) copyManuscript(r *request) error {
	var body Copying
	if err := r.decode(&body); err != nil {
		return err
	}
	to := r.about(body.To)
	if err := a.checkCopy(r, to); err != nil {
		return err
	}
	return a.copy(r, to, copySource{
		check: func() error { return a.checkOriginal(r, to) },
		read:  func(ctx context.Context) (*importer.Original, error) { return a.importer.ReadOriginal(ctx, r.job) },
		image: a.server.Images(r.name).Get,
	})
}

// A copySource is a manuscript of the cluster, or of a backup.
type copySource struct {
	check     func() error // that it may still be read
	read      func(context.Context) (*importer.Original, error)
	image     func(ctx context.Context, src string) ([]byte, error)
	afterText func(context.Context) error // if set, it copies more; it may be called again
}

// copy writes to many logs, and no commit spans them. The images go first, then the text, which takes the name, and then the
// comments. A repeat makes what is missing.
func (a *API) copy(r, to *request, from copySource) error {
	before, err := a.ledger(r.ctx, to.name)
	if err != nil {
		return err
	}
	first, finished := r.effects.Earlier(before, r.key), false
	if first != nil {
		notes, err := a.ledger(r.ctx, to.name+comments)
		if err != nil {
			return err
		}
		finished = slices.ContainsFunc(notes.Receipts, func(last manuscriptlog.Receipt) bool { return last.File == first.File })
	}
	if err := from.check(); first != nil && (err != nil || first.Incarnation != before.Incarnation()) { // either has gone since
		if first.Incarnation == before.Incarnation() && !finished {
			return fail(http.StatusConflict, "%q was copied without its comments, which can no longer be read", r.name)
		}
		return r.reply(http.StatusCreated, Copied{[]string{}})
	} else if err != nil {
		return err
	}
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	var result Copied
	err = a.convert(ctx, r, needs{}, func() error {
		original, err := from.read(ctx)
		if err != nil {
			return err
		}
		made, err := a.ensure(ctx, to.name)
		if err != nil {
			return err
		}
		job := &importer.Request{Name: to.name, Token: a.writersToken(to, to.name+comments), Claims: to.claims, Slot: r.job.Slot, Key: r.job.Key, Effects: r.effects}
		if finished {
			result.MissingImages, err = a.claim(ctx, to.name, blocks.Images(original.Text))
			return imageError(err)
		} else if err := a.importer.CheckCopy(ctx, job, made.Ledger, original); err != nil {
			return err
		} else if _, err := a.ensure(ctx, to.name+comments); err != nil {
			return err
		}
		if made.Ledger.Edited != manuscriptlog.NoCut { // any image that it lacks now may have been removed since
			result.MissingImages, err = a.claim(ctx, to.name, blocks.Images(original.Text))
		} else {
			result.MissingImages, err = a.copyImages(ctx, from.image, to.name, blocks.Images(original.Text))
		}
		if err != nil {
			return imageError(err)
		}
		onText := *job
		onText.Token = r.token
		if err := a.importer.CopyText(ctx, &onText, made.Ledger, original); err != nil {
			return err
		}
		if from.afterText != nil {
			if err := from.afterText(ctx); err != nil {
				return err
			}
		}
		return a.importer.CopyThreads(ctx, job, made.Ledger, original, a.access.secret.Countersigner(a.access.verifier()))
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusCreated, result)
}

// checkCopy makes the checks that need no text, so that a copy which they refuse creates nothing.
func (a *API) checkCopy(from, to *request) error {
	if err := cmp.Or(protocol.CheckName(to.name), protocol.CheckName(to.name+comments)); err != nil {
		return fail(http.StatusBadRequest, "the copy needs a name to which %q can be added: %v", comments, err)
	} else if strings.HasSuffix(from.name, comments) || strings.HasSuffix(to.name, comments) || from.name == to.name {
		return fail(http.StatusBadRequest, "the two names must differ, and not end in %q; comments are copied with their manuscript", comments)
	}
	to.claims = to.holder
	if err := a.askHook(to); err != nil {
		return err
	} else if to.claims.Level(to.name) < auth.Write {
		return fail(http.StatusForbidden, "this needs write access to %q", to.name)
	}
	return nil
}

func (a *API) checkOriginal(from, to *request) error {
	if err := a.mustExist(from.ctx, from.name); err != nil || protocol.CheckName(from.name+comments) != nil {
		return err
	}
	notes, err := a.ledger(from.ctx, from.name+comments)
	if err == nil && notes.Edited != manuscriptlog.NoCut && !(from.mayUseThreads(auth.Read) && to.mayUseThreads(auth.Write)) {
		return fail(http.StatusForbidden, "this needs read access to %q, and write access to %q", from.name+comments, to.name+comments)
	}
	return err
}

// copyImages returns those that neither manuscript has.
func (a *API) copyImages(ctx context.Context, get func(context.Context, string) ([]byte, error), to string, sources []string) (missing []string, _ error) {
	needed, err := a.claim(ctx, to, sources)
	if err != nil {
		return nil, err
	}
	missing = []string{}
	for _, src := range needed {
		data, err := get(ctx, src)
		if errors.Is(err, images.ErrNotFound) {
			missing = append(missing, src)
		} else if err != nil {
			return nil, err
		} else if err := a.storeImage(ctx, to, data, 0); err != nil {
			return nil, err
		}
	}
	return missing, nil
}
