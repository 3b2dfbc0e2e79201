package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/stetsync/stet/internal/wire"
)

// Objects is where an archive is kept. Names are paths with slashes. Any goroutine may call it, and a call sees the effect of
// every call that has succeeded before. A call fails by itself if it makes no progress. A place that cannot be reached is never
// taken for an empty one.
type Objects interface {
	// Put stores an object durably, whole or not at all. After an error it may still arrive, at any later time.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the names that are directly in dir, which is empty or ends with a slash. They are without dir, and in any
	// order. Those of further directories may end with a slash.
	List(ctx context.Context, dir string) ([]string, error)
	// Delete removes an object for good, if it is there.
	Delete(ctx context.Context, name string) error
}

// ErrDamaged is wrapped by the error that names an object which is missing, or is not as it was written.
var ErrDamaged = errors.New("the archive is damaged")

func missing(name string) error { return fmt.Errorf("%w: %s is missing", ErrDamaged, name) }

// unreadable explains why an object could not be decoded. One that a later release wrote is not damaged.
func unreadable(name string, err error) error {
	if errors.Is(err, wire.ErrVersion) {
		return fmt.Errorf("%s: %w", name, err)
	}
	return fmt.Errorf("%w: %s is not as it was written", ErrDamaged, name)
}

// Memory keeps objects in memory, for tests. The zero Memory is empty and ready to use.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// Put implements Objects.
func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	m.objects[name] = bytes.Clone(data)
	return nil
}

// Get implements Objects.
func (m *Memory) Get(_ context.Context, name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, found := m.objects[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(data), nil
}

// List implements Objects.
func (m *Memory) List(_ context.Context, dir string) (names []string, _ error) {
	for _, name := range m.Names() {
		if rest, in := strings.CutPrefix(name, dir); in {
			names = append(names, strings.SplitAfter(rest, "/")[0])
		}
	}
	return slices.Compact(names), nil
}

// Delete implements Objects.
func (m *Memory) Delete(_ context.Context, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, name)
	return nil
}

// Clone returns a copy of the objects as they are at one moment.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{objects: maps.Clone(m.objects)}
}

// Names returns the name of every object, sorted.
func (m *Memory) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.objects))
}
