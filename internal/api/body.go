package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/limits"
)

// silentFor is how long a body, in either direction, may stand still. It may take any time in all, so that a slow link gets through.
const silentFor = 30 * time.Second

// smallBody returns the most that a route's body may have, or false if its handler reads the body and sets the limit.
func smallBody(route route) (limit int64, ok bool) {
	switch {
	case strings.HasPrefix(route.pattern, "PUT /v1/manuscripts/{name}/"), route.pattern == copyBackupRoute:
		return 0, false
	case route.pattern == "POST /v1/manuscripts/{name}/images":
		return 100 * images.MaxCount, true
	case route.pattern == "PATCH /v1/manuscripts/{name}":
		return 8 * maxJSON, true // all the metadata, however JSON spells it
	case strings.HasSuffix(route.pattern, "/restore"):
		return maxChoice, true
	case strings.Contains(route.pattern, "/threads"), strings.Contains(route.pattern, "/anchors"), strings.HasSuffix(route.pattern, "/retract"),
		strings.HasSuffix(route.pattern, "/edits"):
		return maxAnnotation, true
	}
	return maxJSON, true
}

// receiveBody reads a small body before the request is let in, so that it holds no place meanwhile. The handler reads a
// large one, and access is checked again at its end.
func (a *API) receiveBody(route route, r *request) error {
	if r.ContentLength == 0 {
		return nil
	}
	limit, isSmall := smallBody(route)
	in := &body{ReadCloser: r.Body, api: a, request: r, check: func() error {
		if err := a.authenticate(r); err != nil || isSmall { // the token may have expired
			return err
		}
		return a.authorize(route, r)
	}}
	if !isSmall {
		r.Body = in
		return nil
	}
	data, err := io.ReadAll(http.MaxBytesReader(r.w, in, limit))
	r.Body = io.NopCloser(bytes.NewReader(data))
	return err
}

// smallUpload is the most of a file or an image that is read before its request has a place.
const smallUpload = 64 << 10

// receiveSmallUpload lets a request wait for its place with its body read. Only then does net/http notice if the caller hangs up.
func (r *request) receiveSmallUpload() error {
	if _, isUnread := r.Body.(*body); !isUnread || r.ContentLength < 0 || r.ContentLength > smallUpload {
		return nil
	}
	data, err := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(data))
	return err
}

// A body is charged to its subject as it arrives. It fails if it stands still, or if its token is revoked.
type body struct {
	io.ReadCloser
	api     *API
	request *request
	check   func() error // is called at its end
	ended   error
}

func (b *body) Read(p []byte) (int, error) {
	if b.ended != nil {
		return 0, b.ended
	}
	r := b.request
	control := http.NewResponseController(r.w)
	control.SetReadDeadline(time.Now().Add(silentFor))
	stop := context.AfterFunc(r.allowed, func() { control.SetReadDeadline(time.Now()) })
	n, err := b.ReadCloser.Read(p)
	stop()
	if paced := b.api.server.PaceBytes(r.Context(), limits.AccountOf(r.Context()), n); err == nil {
		err = paced
	}
	switch {
	case r.allowed.Err() != nil:
		err = unauthorized(auth.ErrRevoked)
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = fail(http.StatusRequestTimeout, "nothing of the body has arrived for %v; send it again", silentFor)
	case err == io.EOF:
		if refusal := b.check(); refusal != nil {
			err = refusal
		}
	}
	b.ended = err
	if err != nil && err != io.EOF {
		return 0, err // or a reader that knows the length would take the body for whole
	}
	return n, err
}

// streamPiece is how much of an answer is written under one deadline.
const streamPiece = 16 << 10

// A stream is the body of an answer. It gives up on a reader that stalls.
type stream struct {
	w       http.ResponseWriter
	allowed context.Context // if it is set, the stream is broken off when it ends
	started bool
}

// stream returns the body for what the request has asked to read.
func (r *request) stream() *stream { return &stream{w: r.w, allowed: r.allowed} }

// send answers with a whole body. In HTTP/1.0, which nginx speaks by default, only its length shows whether it was broken off.
func (r *request) send(body []byte) {
	r.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	r.stream().Write(body)
}

func (s *stream) Write(b []byte) (written int, err error) {
	s.started = true
	control := http.NewResponseController(s.w)
	for piece := range slices.Chunk(b, streamPiece) {
		deadline := time.Now().Add(silentFor)
		if s.allowed != nil && s.allowed.Err() != nil {
			deadline = time.Now() // which also keeps the answer from ending as if it were whole
		}
		control.SetWriteDeadline(deadline)
		n, err := s.w.Write(piece)
		written += n
		if err := errors.Join(err, control.Flush()); err != nil {
			return written, err
		}
	}
	return written, nil
}
