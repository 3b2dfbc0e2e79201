package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/imagesync"
	"github.com/stetsync/stet/internal/protocol"
)

// Images travel by the HTTP API, beside the edits. Package imagesync has the rules, and this file does its I/O.

// ErrNoImage means that neither this laptop nor the service has an image. The laptop that added it may not have sent it yet.
var ErrNoImage = errors.New("the image has not reached the service")

// imageState is where a manuscript's images stand. The laptop's lock guards it.
type imageState struct {
	unsent    int   // how many the service has not saved
	following bool  // Status.Following, at the last change of status
	left      bool  // and Status.Left
	due       bool  // the service must be asked what it lacks
	running   bool  // sendImages is running
	asking    bool  // and is talking to the service
	storing   bool  // useImages is changing the disk
	err       error // why the service will not take one

	// An edit's images are marked as unsent in the same commit as the edit. While that is under way, unsent lacks them.
	placed    []string // by edits that are in no write yet
	placedIn  uint64   // the last write that has had any
	countedTo uint64   // the last such write after which unsent was counted

	placings atomic.Uint64 // how many edits have placed any; it can be read while the disk is in use
}

// noteEdit follows an edit of this laptop's own.
func (s *imageState) noteEdit(patch delta.Delta) {
	if images := blocks.Images(patch); len(images) > 0 {
		s.placed = append(s.placed, images...)
		s.placings.Add(1)
	}
}

// takePlaced returns the images that go with a write.
func (s *imageState) takePlaced(write uint64) (placed []string) {
	placed, s.placed = s.placed, nil
	if placed != nil {
		s.placedIn = write
	}
	return placed
}

// waiting reports whether some image is unsent, or may be about to count as that.
func (s *imageState) waiting() bool {
	return s.unsent > 0 || s.placed != nil || s.placedIn > s.countedTo
}

// notePlacedWritten counts the unsent images again, after a write that has marked some.
func (m *Manuscript) notePlacedWritten(write uint64) {
	_ = m.useImages(func(imageTable) error { return nil })
	m.laptop.do(func() {
		m.images.countedTo = max(m.images.countedTo, write)
		m.changed()
	})
}

// owesImages reports whether a manuscript that has left must stay on the disk, as the service may lack an image.
func (m *Manuscript) owesImages(s Status) bool {
	isDeleted := s.Refusal != nil && s.Refusal.Code == Deleted
	mustAsk := (m.images.due || m.images.asking) && !isDeleted && !m.onlyRead()
	return mustAsk || m.images.storing || m.images.waiting()
}

func (m *Manuscript) onlyRead() bool {
	readOnly := m.laptop.options.ReadOnly
	return readOnly != nil && readOnly(m.name)
}

// AddImage keeps an image on the laptop's disk, and returns the src by which the text can refer to it. It is sent
// whenever the laptop is online, and until then counts in Status.UnsentImages.
func (m *Manuscript) AddImage(data []byte) (src string, err error) {
	if _, err := blocks.ImageType(data); err != nil {
		return "", err
	}
	src = blocks.ImageSource(data)
	m.laptop.disk.drain() // an earlier manuscript of this name may be waiting to be removed, with its images
	if err := m.useImages(func(t imageTable) error { return t.put(src, data, true) }); errors.Is(err, ErrClosed) {
		return "", err
	} else if err != nil {
		return "", fmt.Errorf("%w: %w", ErrDisk, err)
	}
	m.laptop.do(m.imagesDue)
	return src, nil
}

// Image returns an image from the laptop's disk, or else fetches it and keeps it there.
func (m *Manuscript) Image(ctx context.Context, src string) (data []byte, err error) {
	if !blocks.IsStoredImage(src) {
		return nil, fmt.Errorf("%q is not a stored image", src)
	}
	data, err = m.heldImage(src)
	if data != nil || err != nil {
		return data, err
	}
	answer, err := m.callImages(ctx, http.MethodGet, src, nil)
	switch data = []byte(answer.Body); {
	case err != nil:
		return nil, err
	case answer.Status == http.StatusNotFound:
		return nil, ErrNoImage
	case answer.Status >= 300:
		return nil, errors.New(answer.Reason())
	case blocks.ImageSource(data) != src:
		return nil, errors.New("the service sent another image")
	}
	return data, m.useImages(func(t imageTable) error { return t.put(src, data, false) })
}

// FetchImages puts every image that the text shows on the laptop's disk, for use offline.
func (m *Manuscript) FetchImages(ctx context.Context) (err error) {
	for _, src := range imagesync.Shown(m.Marks()) {
		_, failure := m.Image(ctx, src)
		err = errors.Join(err, failure)
	}
	return err
}

// heldImage returns an image from the disk, or nil.
func (m *Manuscript) heldImage(src string) (data []byte, err error) {
	err = m.laptop.disk.use(func(db *db) error {
		data, err = imageTable{db, m.laptop.prefix, m.name}.get(src)
		return err
	})
	return data, err
}

// useImages runs f on the disk, and then updates the status.
func (m *Manuscript) useImages(f func(imageTable) error) error {
	l := m.laptop
	l.imageMu.Lock()
	defer l.imageMu.Unlock()
	l.mu.Lock()
	gone := l.closed || m.removed != nil
	m.images.storing = !gone
	l.mu.Unlock()
	if gone {
		return ErrClosed
	}
	var counts map[string]int
	err := l.disk.use(func(db *db) error {
		err := f(imageTable{db, l.prefix, m.name})
		if err == nil {
			counts, err = db.countImages(l.prefix)
		}
		return err
	})
	l.do(func() {
		m.images.storing = false
		if err == nil {
			l.holdsImages = len(counts) > 0
			m.images.unsent = counts[m.name]
		}
		m.changed()
	})
	return err
}

// imagesDue starts sendImages, or has it go round again. The laptop is locked.
func (m *Manuscript) imagesDue() {
	m.images.due = true
	if !m.images.running && m.laptop.online && !m.laptop.closed && m.removed == nil {
		m.images.running = true
		go m.sendImages()
	}
}

// checkImages is called at each change of status. A service that the laptop has just caught up with may be a restored one.
func (m *Manuscript) checkImages(s Status) {
	caughtUp := s.Following && !m.images.following || s.Left && !m.images.left
	m.images.following, m.images.left = s.Following, s.Left
	if caughtUp && m.laptop.holdsImages || !m.images.running && (m.images.due || m.images.unsent > 0) {
		m.imagesDue()
	}
}

// sendImages works until nothing is due, or the laptop is offline.
func (m *Manuscript) sendImages() {
	l := m.laptop
	const firstPause, longestPause = 100 * time.Millisecond, 30 * time.Second
	for pause := firstPause; ; {
		proceed := locked(m, func() bool {
			m.images.running = m.images.due && l.online && !l.closed && m.removed == nil
			m.images.due = m.images.due && !m.images.running
			m.images.asking = m.images.running
			return m.images.running
		})
		if !proceed {
			return
		}
		last, err := m.runImageRound()
		again := err != nil || last.Again
		l.do(func() {
			m.images.asking = false
			m.images.err = nil
			if reason := cmp.Or(last.Refusal, last.Absent); reason != "" {
				m.images.err = errors.New(reason)
			}
			m.images.due = m.images.due || again || m.images.unsent > 0
			m.changed()
		})
		if !again {
			pause = firstPause
			continue
		}
		select {
		case <-time.After(pause):
			pause = min(2*pause, longestPause)
		case <-l.ctx.Done():
		}
	}
}

// runImageRound takes the steps of one round, and returns the last.
func (m *Manuscript) runImageRound() (step imagesync.Step, err error) {
	ctx, placings := m.laptop.ctx, m.images.placings.Load()
	placed := func() bool { return m.images.placings.Load() != placings }
	round := imagesync.Round{
		Now: time.Now().UnixMilli(), Shown: imagesync.Shown(m.Marks()), OnlyReads: m.onlyRead(),
		Left: locked(m, func() bool { return m.images.left }), Uploaded: map[string]imagesync.Answer{},
	}
	err = m.useImages(func(t imageTable) (err error) {
		round.Held, err = t.held()
		return err
	})
	for err == nil {
		round.Placed = placed()
		step = round.Next()
		stored := m.useImages(func(t imageTable) error { return t.apply(step, placed()) })
		if step.Ask != "" {
			round.Asked = new(imagesync.Answer)
			*round.Asked, err = m.callImages(ctx, http.MethodPost, "", []byte(step.Ask))
		} else if step.Upload == nil {
			return step, stored
		}
		if step.Upload != nil {
			err = m.uploadImages(ctx, step.Upload, round.Uploaded)
		}
	}
	return step, err
}

// uploadImages sends images until one fails, and notes the answers.
func (m *Manuscript) uploadImages(ctx context.Context, sources []string, uploaded map[string]imagesync.Answer) (err error) {
	for refused := false; len(sources) > 0 && err == nil && !refused; {
		var calls errgroup.Group
		var answers [imagesync.Together]imagesync.Answer
		n := 0
		for size := 0; n < min(len(sources), len(answers)) && size < imagesync.TogetherBytes && err == nil; n++ {
			var data []byte
			src, answer := sources[n], &answers[n]
			if data, err = m.heldImage(src); data != nil {
				calls.Go(func() (err error) {
					*answer, err = m.callImages(ctx, http.MethodPut, src, data)
					return err
				})
			}
			size += len(data)
		}
		err = cmp.Or(err, calls.Wait())
		for i, src := range sources[:n] {
			uploaded[src] = answers[i]
			refused = refused || answers[i].Status >= 300
		}
		sources = sources[n:]
	}
	return err
}

// callImages calls the API for one image, or for all if src is "". It uses the server that the laptop is connected to.
func (m *Manuscript) callImages(ctx context.Context, method, src string, body []byte) (none imagesync.Answer, err error) {
	l := m.laptop
	l.mu.Lock()
	server := l.server
	token := l.options.Token
	online := l.online
	l.mu.Unlock()
	if !online {
		return none, ErrOffline
	}
	path := "manuscripts/" + protocol.NameInPath(m.name) + "/images"
	if src != "" {
		path += "/" + strings.TrimPrefix(src, blocks.ImagePrefix)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	moving := new(progress)
	go l.watchCall(ctx, cancel, moving)
	req, err := apicall.NewRequest(ctx, method, apiAddress(server), path, token, body)
	if err != nil {
		return none, err
	}
	if len(body) > 0 {
		req.Body = io.NopCloser(moving.of(req.Body))
	}
	resp, err := apicall.Do(l.httpClient(), req)
	if err != nil {
		return none, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(moving.of(resp.Body), blocks.MaxImage))
	if err == nil && resp.StatusCode < 300 && src != "" {
		l.do(func() { l.doublings = max(l.doublings-1, 0) })
	}
	return imagesync.Answer{Status: resp.StatusCode, Body: string(answer)}, err
}

func (l *Laptop) httpClient() *http.Client {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.http == nil {
		l.http = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: l.options.Dial, TLSClientConfig: l.options.TLS,
			IdleConnTimeout: 10 * time.Second, MaxIdleConnsPerHost: imagesync.Together,
		}}
	}
	return l.http
}
