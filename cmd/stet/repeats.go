package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/unanswered"
)

const wasRepeated = "An earlier try, which got no answer, had done this, so nothing was changed now. Run it again to do it a second time."

// callOnce is call for a change that must not be made twice. Its key stays in a file until it has succeeded, so that
// running the same command again is a repeat.
func (r *remote) callOnce(method, path string, body, answer any) error {
	try := unanswered.New(time.Now(), method, path, r.header, body)
	kept, unkept := keptTries()
	if try = try.Among(slices.Collect(maps.Values(kept))); unkept == nil {
		unkept = keepTry(kept, try)
	}
	keyed := *r
	keyed.header = http.Header{api.KeyHeader: {try.Key}}
	maps.Copy(keyed.header, r.header)
	if err := keyed.call(method, path, body, answer); err != nil && unkept != nil {
		return fmt.Errorf("%w; see whether it was done before you repeat it, since its key could not be kept (%v)", err, unkept)
	} else if err != nil {
		return err
	}
	for file, other := range kept {
		if try.Settles(other) {
			os.Remove(file)
		}
	}
	return nil
}

func triesDirectory() (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "stet", "unanswered")
	return dir, os.MkdirAll(dir, 0o700)
}

// keptTries returns them by their files.
func keptTries() (map[string]unanswered.Try, error) {
	dir, err := triesDirectory()
	if err != nil {
		return nil, err
	}
	kept := map[string]unanswered.Try{}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		var try unanswered.Try
		file := filepath.Join(dir, entry.Name())
		if data, _ := os.ReadFile(file); json.Unmarshal(data, &try) == nil {
			kept[file] = try
		}
	}
	return kept, err
}

func keepTry(kept map[string]unanswered.Try, try unanswered.Try) error {
	dir, err := triesDirectory()
	file := filepath.Join(dir, try.Asked+"-"+rand.Text())
	data, _ := json.Marshal(try)
	kept[file] = try
	return cmp.Or(err, os.WriteFile(file, data, 0o600))
}
