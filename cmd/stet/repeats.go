package main

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"

	"github.com/stetsync/stet/internal/api"
)

const wasRepeated = "An earlier try, which got no answer, had done this, so nothing was changed now. Run it again to do it a second time."

// callOnce is call for a change that must not be made twice. Its key stays in a file until it has succeeded, so that
// running the same command again is a repeat.
func (r *remote) callOnce(method, path string, body, answer any) error {
	asked := sha256.New()
	json.NewEncoder(asked).Encode([]any{method, path, r.header, body})
	key, file, unkept := keyOf(fmt.Sprintf("%x", asked.Sum(nil)))
	keyed := *r
	keyed.header = http.Header{api.KeyHeader: {key}}
	maps.Copy(keyed.header, r.header)
	err := keyed.call(method, path, body, answer)
	if err == nil {
		os.Remove(file)
	} else if unkept != nil {
		return fmt.Errorf("%w; see whether it was done before you repeat it, since its key could not be kept (%v)", err, unkept)
	}
	return err
}

// keyOf returns a call's key, even if it fails to keep that in the file.
func keyOf(call string) (key, file string, _ error) {
	key = rand.Text()
	cache, err := os.UserCacheDir()
	if err != nil {
		return key, "", err
	}
	file = filepath.Join(cache, "stet", "unanswered", call)
	if kept, _ := os.ReadFile(file); len(kept) > 0 {
		return string(kept), file, nil
	} else if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return key, file, err
	}
	return key, file, os.WriteFile(file, []byte(key), 0o600)
}
