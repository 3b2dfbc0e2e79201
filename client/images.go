package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/protocol"
)

// Images travel by the HTTP API, beside the edits. The rule is that whoever has an image which the text refers to gives
// it to a service that lacks it. So one comes back after an undo, a paste into another manuscript, or a restore.
//
// So an image counts as unsent from when it is added, or this laptop puts it in a text, until the service is known to have
// it. The service is asked about all that a text shows whenever that has caught up, and the manuscript is not left before.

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
	data, err = m.callImages(ctx, http.MethodGet, src, nil)
	if refusal, ok := errors.AsType[*httpError](err); ok && refusal.status == http.StatusNotFound {
		return nil, ErrNoImage
	} else if err != nil {
		return nil, err
	} else if blocks.ImageSource(data) != src {
		return nil, errors.New("the service sent another image")
	}
	return data, m.useImages(func(t imageTable) error { return t.put(src, data, false) })
}

// FetchImages puts every image that the text shows on the laptop's disk, for use offline.
func (m *Manuscript) FetchImages(ctx context.Context) (err error) {
	for _, src := range m.shownImages() {
		_, failure := m.Image(ctx, src)
		err = errors.Join(err, failure)
	}
	return err
}

// shownImages returns the stored images that the text shows.
func (m *Manuscript) shownImages() []string {
	var marks delta.Attributes
	for _, mark := range m.Marks() {
		marks = append(marks, mark.Attribute)
	}
	return blocks.Images(delta.Delta{{Attributes: marks}})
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
	var counts map[string]imageCount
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
			m.images.unsent = counts[m.name].unsent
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
		err := m.supplyImages()
		l.do(func() {
			m.images.asking = false
			m.images.err = nil
			if isLasting(err) {
				m.images.err = err
			}
			m.images.due = m.images.due || err != nil && !isForbidden(err) || m.images.unsent > 0
			m.changed()
		})
		if err == nil {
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

// supplyImages tells the service which images the text needs, and uploads those that it lacks and the laptop has.
func (m *Manuscript) supplyImages() error {
	ctx := m.laptop.ctx
	shown := m.shownImages()
	var unsent []string
	err := m.useImages(func(t imageTable) (err error) {
		_ = t.keepOnly(shown) // a full disk must not keep images from being sent
		unsent, err = t.unsent()
		return err
	})
	if err != nil || len(unsent) == 0 && (len(shown) == 0 || m.onlyRead()) {
		return err
	}
	refused := unsent
	left := locked(m, func() bool { return m.images.left })
	missing, err := m.missingImages(ctx, slices.Concat(shown, unsent))
	lost := without(missing, unsent)
	if err == nil {
		if len(lost) > 0 { // on a full disk they are sent all the same
			_ = m.useImages(func(t imageTable) error { return t.db.transact(false, func() error { return t.markNeeded(lost) }) })
		}
		refused, err = m.uploadImages(ctx, missing)
	}
	if answer, ok := errors.AsType[*httpError](err); ok && left && answer.status == http.StatusNotFound && answer.Message != "" {
		// It has been deleted, since no edit is left to create it, and a proxy's answer would say nothing.
		// The images that were saved have gone with it.
		answer.final = true
		if err := m.useImages(func(t imageTable) error { return t.markSent(lost, nil) }); err != nil || len(unsent) == 0 {
			return err
		}
		return answer
	}
	if err != nil && !isLasting(err) {
		return err
	}
	return cmp.Or(m.noteAnswers(without(slices.Concat(unsent, missing), refused), refused), err)
}

// noteAnswers stores which images the service has, and stops waiting for refused ones that have been taken out of the text.
func (m *Manuscript) noteAnswers(sent, refused []string) error {
	placings := m.images.placings.Load()
	if len(refused) > 0 {
		refused = without(refused, m.shownImages())
	}
	return m.useImages(func(t imageTable) error {
		if m.images.placings.Load() != placings {
			refused = nil // an edit may just have marked one, so the next round decides
		}
		return t.markSent(sent, refused)
	})
}

func without(sources, others []string) []string {
	return slices.DeleteFunc(slices.Clone(sources), func(src string) bool { return slices.Contains(others, src) })
}

// missingImages asks the service which of some images it lacks.
func (m *Manuscript) missingImages(ctx context.Context, sources []string) ([]string, error) {
	var list struct {
		Images []string `json:"images"`
	}
	list.Images = slices.Compact(slices.Sorted(slices.Values(sources)))
	body, _ := json.Marshal(list)
	body, err := m.callImages(ctx, http.MethodPost, "", body)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(body, &list)
	return list.Images, err
}

// uploadImages sends those of some images that the laptop has. It goes on past any that the service refuses.
func (m *Manuscript) uploadImages(ctx context.Context, sources []string) (refused []string, refusal error) {
	for _, src := range sources {
		data, err := m.heldImage(src)
		if err == nil && data != nil {
			_, err = m.callImages(ctx, http.MethodPut, src, data)
		}
		if isLasting(err) {
			refused, refusal = append(refused, src), err
		} else if err != nil {
			return nil, err
		}
	}
	return refused, refusal
}

// isForbidden reports whether the token does not allow images to be sent, as a commenter's does not.
func isForbidden(err error) bool {
	answer, ok := errors.AsType[*httpError](err)
	return ok && answer.status == http.StatusForbidden
}

func isLasting(err error) bool {
	answer, ok := errors.AsType[*httpError](err)
	return ok && answer.lasting()
}

// An httpError is an answer of the HTTP API.
type httpError struct {
	status  int
	final   bool   // whatever the status
	Message string `json:"error"`
}

func (e *httpError) Error() string {
	return fmt.Sprintf("the service answered %d: %s", e.status, e.Message)
}

// lasting reports whether trying again is unlikely to help. It may for a token that can be renewed, and for a manuscript
// that the next edit creates.
func (e *httpError) lasting() bool {
	return e.final || e.status < 500 && !slices.Contains([]int{http.StatusUnauthorized, http.StatusNotFound, http.StatusRequestTimeout}, e.status)
}

// callImages calls the API for one image, or for all if src is "". It uses the server that the laptop is connected to.
func (m *Manuscript) callImages(ctx context.Context, method, src string, body []byte) ([]byte, error) {
	l := m.laptop
	l.mu.Lock()
	server := l.server
	token := l.options.Token
	online := l.online
	l.mu.Unlock()
	if !online {
		return nil, ErrOffline
	}
	name := protocol.NameInPath(m.name)
	address := apiAddress(server) + "manuscripts/" + name + "/images"
	if src != "" {
		address += "/" + strings.TrimPrefix(src, blocks.ImagePrefix)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	moving := new(progress)
	go l.watchCall(ctx, cancel, moving)
	req, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if len(body) > 0 {
		req.Body = io.NopCloser(moving.of(req.Body))
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := l.httpClient().Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(moving.of(resp.Body), blocks.MaxImage))
	if err == nil && resp.StatusCode >= 300 {
		refusal := &httpError{status: resp.StatusCode}
		json.Unmarshal(answer, refusal)
		return nil, refusal
	}
	if err == nil && src != "" {
		l.do(func() { l.doublings = max(l.doublings-1, 0) })
	}
	return answer, err
}

func (l *Laptop) httpClient() *http.Client {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.http == nil {
		l.http = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: l.options.Dial, TLSClientConfig: l.options.TLS,
			IdleConnTimeout: 10 * time.Second,
		}}
	}
	return l.http
}
