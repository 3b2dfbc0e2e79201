package store

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/minio/highwayhash"
)

// This file reads NATS's files directly, which lets a node judge its disk before the engine runs. See internals.go.

// A disk is the directory in which NATS keeps everything.
type disk string

func (d disk) streamDir(k Kind) string {
	return filepath.Join(string(d), "jetstream", account, "streams", k.String())
}

func (d disk) groupDir(group string) string {
	return filepath.Join(string(d), "jetstream", systemAccount, "_js_", group)
}

// groups returns the names of the Raft groups.
func (d disk) groups() ([]string, error) { return list(d.groupDir("")) }

// list returns the names in a directory, which need not exist.
func list(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

// walk calls visit with each file that is still there when it is reached.
func (d disk) walk(visit func(path string, size int64)) {
	filepath.WalkDir(string(d), func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				visit(path, info.Size())
			}
		}
		return nil
	})
}

// tidy removes half-written copies of blocks, which no sweep would reach, and NATS's summaries of its blocks, which
// a sweep may have made untrue. NATS then reads the blocks themselves.
func (d disk) tidy() (err error) {
	d.walk(func(path string, _ int64) {
		if ext := filepath.Ext(path); ext == ".new" || ext == ".tmp" || filepath.Base(path) == "index.db" {
			err = errors.Join(err, os.Remove(path))
		}
	})
	return err
}

// wipe empties the disk. A crash leaves it either whole or empty.
func (d disk) wipe() error {
	if err := os.Rename(filepath.Join(string(d), "jetstream"), filepath.Join(string(d), "discarded")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.emptyBin()
}

func (d disk) emptyBin() error { return os.RemoveAll(filepath.Join(string(d), "discarded")) }

// checkRoom fails unless there is room to work in, so that a full node does not keep joining and failing.
func (d disk) checkRoom() error {
	path := filepath.Join(string(d), "room.tmp")
	defer os.Remove(path)
	return os.WriteFile(path, make([]byte, 8<<20), 0o600)
}

// A blockFile holds a run of a stream's messages, or of a Raft log's entries.
type blockFile struct {
	path string
	key  [32]byte
	last bool // the one being written
}

// blockFiles returns the blocks of a stream's or a group's directory, in order.
func blockFiles(dir string) ([]blockFile, error) {
	names, err := list(filepath.Join(dir, "msgs"))
	var numbers []int
	for _, name := range names {
		if n, err := strconv.Atoi(strings.TrimSuffix(name, ".blk")); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	files := make([]blockFile, len(numbers))
	for i, n := range numbers {
		key := sha256.Sum256(fmt.Appendf(nil, "%s-%d", filepath.Base(dir), n))
		files[i] = blockFile{filepath.Join(dir, "msgs", fmt.Sprint(n, ".blk")), key, i == len(numbers)-1}
	}
	return files, err
}

// A block's record is: length (4) | sequence (8) | time (8) | subject's length (2) | subject | body | hash (8).
const (
	recordHead = 22
	// The top bits of a sequence mark records that are not messages.
	notMessage = 3 << 62
)

// record returns the length of the sound record at the start of b, or 0.
func (f blockFile) record(b []byte) (length int, seq uint64, body []byte) {
	if len(b) < recordHead+8 {
		return 0, 0, nil
	}
	length, subject := int(binary.LittleEndian.Uint32(b)), int(binary.LittleEndian.Uint16(b[20:]))
	if length > len(b) || length < recordHead+subject+8 {
		return 0, 0, nil
	}
	hash, _ := highwayhash.New64(f.key[:])
	hash.Write(b[4:20])
	hash.Write(b[recordHead : length-8])
	if hash.Sum64() != binary.LittleEndian.Uint64(b[length-8:]) {
		return 0, 0, nil
	}
	return length, binary.LittleEndian.Uint64(b[4:]), b[recordHead+subject : length-8]
}

var blockReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 64<<10) }}

// findMessage returns the unchecked body of a message in a block's file, or nil.
func findMessage(path string, seq uint64) []byte {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	r := blockReaders.Get().(*bufio.Reader)
	defer blockReaders.Put(r)
	for r.Reset(f); ; {
		head, err := r.Peek(recordHead)
		if err != nil {
			return nil
		}
		length, start := int(binary.LittleEndian.Uint32(head)), recordHead+int(binary.LittleEndian.Uint16(head[20:]))
		if length < start+8 || length > 2*MaxRecord {
			return nil
		}
		if binary.LittleEndian.Uint64(head[4:]) == seq {
			b := make([]byte, length)
			if _, err := io.ReadFull(r, b); err != nil {
				return nil
			}
			return b[start : length-8]
		}
		r.Discard(length)
	}
}

// errTorn means that the last block ends in a bad record, as it may after a power cut or in the middle of a write.
var errTorn = errors.New("store: torn write")

// scan calls visit with each message up to the first bad record, and returns how many bytes were sound.
func (f blockFile) scan(visit func(seq uint64, body []byte)) (sound int, err error) {
	b, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for sound < len(b) {
		length, seq, body := f.record(b[sound:])
		if length == 0 {
			torn := f.last
			for i := sound + 1; torn && i < len(b); i++ {
				length, _, _ = f.record(b[i:])
				torn = length == 0
			}
			if torn {
				return sound, errTorn
			}
			return sound, fmt.Errorf("%w at byte %d of %s", ErrDamaged, sound, f.path)
		}
		if sound += length; seq&notMessage == 0 {
			visit(seq, body)
		}
	}
	return sound, nil
}

// scanDir scans the blocks of a stream or a group that no engine is using. A torn write is no error.
func scanDir(dir string, visit func(seq uint64, body []byte)) error {
	files, err := blockFiles(dir)
	for _, f := range files {
		if _, err := f.scan(visit); err != nil && err != errTorn {
			return err
		}
	}
	return err
}

// standing reads a Raft group's term and the end of its log.
func (d disk) standing(group string) (s standing, err error) {
	dir := d.groupDir(group)
	snapshots, err := list(filepath.Join(dir, "snapshots"))
	if err != nil {
		return s, err
	}
	// The list of members has no checksum, and a wrong one would change what a quorum is.
	if b, err := os.ReadFile(filepath.Join(dir, "peers.idx")); err == nil && !soundMembers(b) {
		return s, fmt.Errorf("%w in the members of %s", ErrDamaged, dir)
	}
	newest := ""
	for _, name := range snapshots {
		var end logEnd
		if _, err := fmt.Sscanf(name+"$", "snap.%d.%d$", &end.Term, &end.Index); err == nil && s.End.before(end) {
			s.End, newest = end, filepath.Join(dir, "snapshots", name)
		}
	}
	if newest != "" {
		b, err := os.ReadFile(newest)
		if err != nil {
			return s, err
		}
		key, n := sha256.Sum256([]byte(group)), len(b)-8
		if n < 0 || highwayhash.Sum64(b[:n], key[:]) != binary.LittleEndian.Uint64(b[n:]) {
			return s, fmt.Errorf("%w in %s", ErrDamaged, newest)
		}
	}
	// An entry begins: leader (8) | term (8).
	err = scanDir(dir, func(index uint64, entry []byte) {
		if index == s.End.Index+1 && len(entry) >= 16 {
			s.End = logEnd{binary.LittleEndian.Uint64(entry[8:]), index}
		}
	})
	if err != nil {
		return s, err
	}
	s.Term = s.End.Term
	if b, err := os.ReadFile(filepath.Join(dir, "tav.idx")); len(b) >= 8 {
		s.Term = max(s.Term, binary.LittleEndian.Uint64(b))
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	return s, nil
}

// soundMembers checks: size (4) | count (4) | ids (8 each) | unused (2).
func soundMembers(b []byte) bool {
	if len(b) < 10 || binary.LittleEndian.Uint32(b) != 3 || len(b) != 10+8*int(binary.LittleEndian.Uint32(b[4:])) {
		return false
	}
	for id := range slices.Chunk(b[8:len(b)-2], 8) {
		if !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { return string(id) == raftID(serverName(i)) }) {
			return false
		}
	}
	return true
}

// spendVote moves a group to a term, having voted in it for nobody.
func (d disk) spendVote(group string, term uint64) error {
	path := filepath.Join(d.groupDir(group), "tav.idx")
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path+".tmp", os.O_CREATE|os.O_TRUNC|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(append(binary.LittleEndian.AppendUint64(nil, term), "-nobody-"...))
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
