package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/link"
)

// imageTransfers is how many images a server holds in memory at once, on their way in or out.
const imageTransfers = 32

// imageTransfer wraps a handler of one image, which it is given the src of.
func imageTransfer(handle func(a *API, r *request, src string) error) func(*API, *request) error {
	return func(a *API, r *request) error {
		src := blocks.ImagePrefix + r.PathValue("hash")
		if !blocks.IsStoredImage(src) {
			return fail(http.StatusBadRequest, "an image is named by its SHA-256, in 64 lower-case hexadecimal digits")
		}
		return imageError(a.imaging.Do(r.ctx, func() error { return handle(a, r, src) }))
	}
}

func imageError(err error) error {
	switch {
	case errors.Is(err, images.ErrNotFound):
		return fail(http.StatusNotFound, "%v; the laptop that added it may not have sent it yet", err)
	case errors.Is(err, images.ErrFull):
		return fail(http.StatusConflict, "%v; remove some, or split the manuscript", err)
	case errors.Is(err, blocks.ErrImageType):
		return fail(http.StatusUnsupportedMediaType, "%v", err)
	}
	return err
}

func (a *API) getImage(r *request, src string) error {
	data, err := a.server.Images(r.name).Get(r.ctx, src)
	if err != nil {
		return err
	}
	mediaType, _ := blocks.ImageType(data)
	r.w.Header().Set("Content-Type", mediaType)
	r.send(data)
	return nil
}

func (a *API) putImage(r *request, src string) error {
	data, err := io.ReadAll(http.MaxBytesReader(r.w, r.Body, blocks.MaxImage))
	if err != nil {
		return err
	}
	if blocks.ImageSource(data) != src {
		return fail(http.StatusBadRequest, "the body does not have the SHA-256 that the path gives")
	}
	ctx, cancel := context.WithTimeout(r.Context(), stepTimeout) // a slow upload has used up the request's
	defer cancel()
	if err := a.mustExist(ctx, r.name); err != nil {
		return err
	}
	if err := a.storeImage(ctx, r.name, data, r.key); err != nil {
		return err
	}
	r.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *API) mustExist(ctx context.Context, name string) error {
	report, err := a.server.Call(ctx, name, link.Stat, 0)
	if err == nil && !exists(report.Ledger) {
		return missingIn(report.Ledger, name)
	}
	return err
}

func (a *API) removeImage(r *request, src string) error {
	return r.done(a.server.Images(r.name).Once(r.key).Remove(r.ctx, src))
}

// ImageList names some images by their src.
type ImageList struct {
	Images []string `json:"images"`
}

// claimImages answers with those of the images that the service lacks.
func (a *API) claimImages(r *request) error {
	var claimed ImageList
	if json.NewDecoder(r.Body).Decode(&claimed) != nil || slices.ContainsFunc(claimed.Images, func(src string) bool { return !blocks.IsStoredImage(src) }) {
		return fail(http.StatusBadRequest, `want {"images": [...]}, with up to %d sources that start with %s`, images.MaxCount, blocks.ImagePrefix)
	}
	missing, err := a.claim(r.ctx, r.name, claimed.Images)
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, ImageList{missing})
}

func (a *API) claim(ctx context.Context, name string, sources []string) (missing []string, err error) {
	present := make([]bool, len(sources))
	err = parallel(ctx, len(sources), func(ctx context.Context, i int) (err error) {
		present[i], err = a.server.Images(name).Claim(ctx, sources[i])
		return err
	})
	missing = []string{}
	for i, src := range sources {
		if !present[i] {
			missing = append(missing, src)
		}
	}
	return missing, err
}
