package images

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/store"
)

var errCrash = errors.New("the server has died")

// unsteady is a store whose caller dies at random, before or after a write has taken effect.
type unsteady struct{ store.Store }

func (u unsteady) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if rand.IntN(12) == 0 {
		return store.Pos{}, errCrash
	}
	end, err := u.Store.Append(ctx, log, after, data)
	if rand.IntN(12) == 0 {
		return store.Pos{}, errCrash
	}
	return end, err
}

func (u unsteady) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	if rand.IntN(2) == 0 {
		return errCrash
	}
	return u.Store.Trim(ctx, log, keep, end)
}

func sweep(ctx context.Context, s store.Store, now time.Time) error {
	all, err := List(ctx, s)
	if err == nil {
		_, err = Of(s, "book").Sweep(ctx, all["book"], now, func() (Uses, error) { return Uses{}, nil })
	}
	return err
}

// Each round starts with an image that is due for removal, and races a sweep against uploads and a claim.
func TestAnImageThatWasSaidToBeStoredSurvivesRacesAndCrashes(t *testing.T) {
	ctx, memory := t.Context(), new(store.Memory)
	steady, shaky := Of(memory, "book"), Of(unsteady{memory}, "book")
	data := append([]byte("GIF89a"), bytes.Repeat([]byte("0123456789"), chunkBytes/4)...)
	src, now := blocks.ImageSource(data), time.Now()
	for range 150 {
		if err := sweep(ctx, memory, now); err != nil {
			t.Fatal(err)
		}
		now = now.Add(Grace + time.Second)
		var promised [3]bool
		var all sync.WaitGroup
		all.Go(func() { sweep(ctx, unsteady{memory}, now) })
		all.Go(func() { promised[0] = rand.IntN(2) == 0 && shaky.Put(ctx, data) == nil })
		all.Go(func() { promised[1] = rand.IntN(2) == 0 && shaky.Put(ctx, data) == nil })
		all.Go(func() {
			time.Sleep(rand.N(200 * time.Microsecond))
			present, err := shaky.Claim(ctx, src)
			promised[2] = present && err == nil
		})
		all.Wait()
		if got, err := steady.Get(ctx, src); promised != [3]bool{} && !bytes.Equal(got, data) {
			t.Fatalf("after %v it has %d bytes: %v", promised, len(got), err)
		}
	}
	for range 3 {
		now = now.Add(Grace + time.Second)
		sweep(ctx, memory, now)
	}
	records, _ := memory.Read(ctx, steady.logOf(src), 0)
	if usage, _ := steady.Usage(ctx); len(records) != 1 || usage != (Usage{}) {
		t.Errorf("%d records and %+v are left", len(records), usage)
	}
}

func TestAManuscriptCannotTakeImagesWithoutEnd(t *testing.T) {
	set := Of(new(store.Memory), "book")
	set.setUsage(t.Context(), store.Pos{}, Usage{Count: 1, Bytes: MaxBytes - 10})
	if err := errors.Join(set.Put(t.Context(), []byte("GIF89a1")), set.Put(t.Context(), []byte("GIF89a1"))); err != nil {
		t.Fatal(err)
	}
	if err := set.Put(t.Context(), []byte("GIF89a2")); !errors.Is(err, ErrFull) {
		t.Errorf("got %v", err)
	}
}

// Even a commenter can refer to images that do not exist, in the names of comments.
func TestNotesOfMissingImagesLeaveRoomForUploads(t *testing.T) {
	set := Of(new(store.Memory), "book")
	var err error
	for i := 0; err == nil && i <= maxNotes; i++ {
		err = set.NoteDropped(t.Context(), blocks.ImageSource(fmt.Append(nil, i)), Age{})
	}
	if !errors.Is(err, ErrFull) {
		t.Errorf("the last note got %v", err)
	}
	if err := set.Put(t.Context(), []byte("GIF89a1")); err != nil {
		t.Errorf("an upload got %v", err)
	}
}
