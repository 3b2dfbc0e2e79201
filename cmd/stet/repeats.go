package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/unanswered"
)

const wasRepeated = "An earlier try, which got no answer, had done this, so nothing was changed now. Run it again to do it a second time."

// callOnce is call for a change that must not be made twice. Its key stays in a file until it has succeeded, so that
// running the same command again is a repeat.
func (r *remote) callOnce(method, path string, body, answer any) error {
	return r.callAs(unanswered.New(time.Now(), method, path, encodeBody(body), r.header, body), false, method, path, body, answer)
}

// change is callOnce for a call whose command does not itself say that it was a repeat. These are short, and the same on any service, so
// only one with the same token is taken for a repeat.
func (r *remote) change(method, path string, body, answer any) error {
	token, _ := r.tokenFor("localhost")
	err := r.callAs(unanswered.New(time.Now(), method, path, encodeBody(body), token, body), true, method, path, body, answer)
	if err == nil && r.answered.Get(api.RepeatedHeader) == "true" {
		fmt.Fprintln(r.ErrOrStderr(), wasRepeated)
	}
	return err
}

// tookEffect reports whether a call's answer says so.
func tookEffect(err error) bool {
	refusal, answered := errors.AsType[*api.Error](err)
	return err == nil || answered && refusal.Code == problem.NotArchived
}

// callAs forgets a first try that is refused, if that means that it has changed nothing. An import may have saved its text and not its comments.
func (r *remote) callAs(fresh unanswered.Try, isRefusedWhole bool, method, path string, body, answer any) error {
	kept, unkept := keptTries()
	try := fresh.Among(slices.Collect(maps.Values(kept)))
	repeated := try.Key != fresh.Key
	if unkept == nil {
		unkept = keepTry(kept, try)
	}
	keyed := *r
	keyed.header = http.Header{api.KeyHeader: {try.Key}}
	maps.Copy(keyed.header, r.header)
	err := keyed.call(method, path, body, answer)
	r.answered = keyed.answered
	refusal, answered := errors.AsType[*api.Error](err)
	changedNothing := isRefusedWhole && answered && refusal.Status/100 == 4 && !repeated
	done := err == nil || isRefusedWhole && tookEffect(err)
	for file, other := range kept {
		if other.Key == try.Key || !changedNothing && try.Supersedes(other) {
			os.Remove(file)
		}
	}
	if try.Last = time.Now(); !done && !changedNothing && unkept == nil {
		unkept = keepTry(kept, try) // again, since a command that has begun meanwhile is none that has gone on from it
	}
	if !done && unkept != nil && !changedNothing {
		err = fmt.Errorf("%w; see whether it was done before you repeat it, since its key could not be kept (%v)", err, unkept)
	}
	return err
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
