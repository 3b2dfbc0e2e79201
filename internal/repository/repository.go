// Package repository keeps a series of backups, or an archive, in a directory or in S3-compatible storage, and can encrypt them.
package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A Repository is a place for backups. It leaves alone any file there that it did not name.
type Repository struct {
	location string
	files    storage
}

// storage is a flat set of named files.
type storage interface {
	// put makes a file that appears only once it is whole and durable, and not at all if write fails.
	put(ctx context.Context, name string, write func(io.Writer) error) error
	list(ctx context.Context) ([]string, error)
	remove(ctx context.Context, name string) error
}

// Is reports whether a location is that of a repository, and not of one backup.
func Is(location string) bool {
	if isS3(location) {
		return !namePattern.MatchString(location[strings.LastIndex(location, "/")+1:])
	}
	info, err := os.Stat(location)
	return strings.HasSuffix(location, "/") || err == nil && info.IsDir()
}

// At returns the repository in a directory, or at s3://BUCKET/PREFIX.
func At(location string) (*Repository, error) {
	r := &Repository{location: strings.TrimSuffix(location, "/") + "/"}
	if !isS3(location) {
		r.files = directory(location)
		return r, checkIsPath(location)
	}
	var err error
	r.files, err = dialBucket(r.location)
	return r, err
}

// An Entry is one backup in a repository.
type Entry struct {
	Name string
	Time time.Time // when it began
	Kept bool      // no retention deletes it

	named time.Time // the time in its name
	date  string    // the file that corrects that, if any; see dateInfix
}

// Location returns where one of the backups is.
func (r *Repository) Location(e Entry) string { return r.location + e.Name }

// Names sort by time: stet-20270105T040718.250Z.backup, with .age after it if it is encrypted.
const timeLayout = "20060102T150405.000Z"

var namePattern = regexp.MustCompile(`^stet-(\d{8}T\d{6}\.\d{3}Z)\.backup(\.age)?$`)

// If a clock was once ahead, later backups cannot have their own times as names. Each then has an empty file beside it,
// whose name is the backup's, dateInfix, and the time when it began.
const dateInfix = ".at-"

// List returns the backups, oldest first.
func (r *Repository) List(ctx context.Context) (entries []Entry, err error) {
	names, err := r.files.list(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", r.location, err)
	}
	slices.Sort(names)
	for _, name := range names {
		if parts := namePattern.FindStringSubmatch(name); parts != nil {
			if began, err := time.Parse(timeLayout, parts[1]); err == nil {
				_, kept := slices.BinarySearch(names, name+keptSuffix)
				entries = append(entries, Entry{Name: name, Time: began, Kept: kept, named: began})
			}
		} else if of, date, _ := strings.Cut(name, dateInfix); len(entries) > 0 && of == entries[len(entries)-1].Name {
			if began, err := time.Parse(timeLayout, date); err == nil {
				last := &entries[len(entries)-1]
				last.Time, last.date = began, name
			}
		}
	}
	return entries, nil
}

// Add stores what write writes as the newest backup, and returns its location once it is durable, and has been read back.
func (r *Repository) Add(ctx context.Context, encrypted bool, write func(io.Writer) error) (location string, err error) {
	entries, err := r.List(ctx)
	if err != nil {
		return "", err
	}
	// If the clock has been set back, the new backup must still sort last, or Prune would take it for an old one.
	now := time.Now().UTC().Truncate(time.Millisecond)
	named := now
	if n := len(entries); n > 0 && !now.After(entries[n-1].named) {
		named = entries[n-1].named.Add(time.Millisecond)
	}
	name := "stet-" + named.Format(timeLayout) + ".backup"
	if encrypted {
		name += ".age"
	}
	written := sha256.New()
	if err := r.files.put(ctx, name, func(out io.Writer) error { return write(io.MultiWriter(out, written)) }); err != nil {
		return r.location + name, err
	}
	if err := ReadBack(ctx, r.location+name, written.Sum(nil)); err != nil { // it must not pass for the newest
		return r.location + name, errors.Join(err, r.files.remove(context.WithoutCancel(ctx), name))
	}
	if named.Sub(now) > time.Second {
		// The backup is whole even if this fails. It then counts as of the day and week in its name.
		r.files.put(ctx, name+dateInfix+now.Format(timeLayout), func(io.Writer) error { return nil })
	}
	return r.location + name, r.checkListed(ctx, name)
}

// checkListed fails unless a restore would find a backup. It removes one that a good listing lacks, since nothing would ever prune that.
func (r *Repository) checkListed(ctx context.Context, name string) error {
	names, err := r.files.list(ctx)
	if err != nil {
		return fmt.Errorf("the backup is stored, but does not count, since %s cannot be listed: %w", r.location, err)
	} else if !slices.Contains(names, name) {
		err := fmt.Errorf("the backup does not count, since %s does not list it; if that has a doubled slash, remove one", r.location)
		return errors.Join(err, r.files.remove(context.WithoutCancel(ctx), name))
	}
	return nil
}

// ReadBack fails unless the backup at a location has a SHA-256.
func ReadBack(ctx context.Context, location string, sum []byte) error {
	stored := sha256.New()
	in, err := Open(ctx, location)
	if err == nil {
		defer in.Close()
		_, err = io.Copy(stored, in)
	}
	if err == nil && !bytes.Equal(stored.Sum(nil), sum) {
		err = errors.New("it is not as it was written")
	}
	if err != nil {
		return fmt.Errorf("the backup does not count, since %s does not read back: %w", location, err)
	}
	return nil
}

// A Retention says which backups to keep. One that any rule keeps stays, and so does the newest. The zero value keeps all.
type Retention struct {
	Last   int // so many of the newest, and the newest of each of so many periods that have any
	Weekly int // the newest of each of so many calendar weeks that have any

	// Period is the time between scheduled backups, or 0 for a day. However often a backup is repeated within one, for
	// whatever reason, that pushes out no more of the earlier periods' than a single backup would.
	Period time.Duration
}

// keptSuffix follows a backup's name in that of a file which protects it.
const keptSuffix = ".keep"

// Keep protects the backup at a location from Prune, by a file beside it that gives the reason.
func (r *Repository) Keep(ctx context.Context, location, why string) error {
	return r.files.put(ctx, strings.TrimPrefix(location, r.location)+keptSuffix, func(out io.Writer) error {
		_, err := fmt.Fprintln(out, why)
		return err
	})
}

// Prune deletes the backups that are not to be kept, and returns their names. One that cannot be deleted does not stop it.
func (r *Repository) Prune(ctx context.Context, keep Retention) (deleted []string, err error) {
	if keep.Last == 0 && keep.Weekly == 0 {
		return nil, nil
	}
	entries, err := r.List(ctx)
	if err != nil {
		return nil, err
	}
	slices.Reverse(entries)
	periods, weeks := map[time.Time]bool{}, map[[2]int]bool{}
	for age, entry := range entries {
		period := entry.Time.Truncate(cmp.Or(keep.Period, 24*time.Hour))
		newestOfPeriod := !periods[period]
		periods[period] = true
		year, week := entry.Time.ISOWeek()
		newestOfWeek := !weeks[[2]int{year, week}]
		weeks[[2]int{year, week}] = true
		if entry.Kept || age < max(keep.Last, 1) || newestOfPeriod && len(periods) <= keep.Last || newestOfWeek && len(weeks) <= keep.Weekly {
			continue
		}
		if failure := r.files.remove(ctx, entry.Name); failure != nil {
			err = cmp.Or(err, failure)
			continue
		}
		deleted = append(deleted, entry.Name)
		if entry.date != "" {
			err = cmp.Or(err, r.files.remove(ctx, entry.date))
		}
	}
	if b, isBucket := r.files.(*bucket); isBucket && len(entries) > 0 {
		err = cmp.Or(err, b.removeLeftovers(ctx, entries[0].Name))
	}
	return deleted, err
}

// Resolve returns the location of one backup: that which is given, or the newest in the repository that is given.
// It does not choose between that and one that was set aside, which may have work that the newest lacks.
func Resolve(ctx context.Context, location string) (string, error) {
	if !Is(location) {
		return location, nil
	}
	r, err := At(location)
	if err != nil {
		return "", err
	}
	entries, err := r.List(ctx)
	if err != nil {
		return "", err
	}
	if len(entries) == 0 {
		return "", errors.New("there is no backup in " + r.location)
	}
	newest, choices := r.Location(entries[len(entries)-1]), ""
	for _, e := range entries[:len(entries)-1] {
		if e.Kept {
			choices += "\n  " + r.Location(e) + " (set aside)"
		}
	}
	if choices != "" {
		return "", fmt.Errorf("the newest backup may lack work that an earlier one has, as after old disks or a drill. Name the one that you want:%s\n  %s (the newest)", choices, newest)
	}
	return newest, nil
}

// Open opens one backup, in a file or in S3-compatible storage.
func Open(ctx context.Context, location string) (io.ReadCloser, error) {
	if !isS3(location) {
		return openFile(ctx, location)
	}
	nameAt := strings.LastIndex(location, "/") + 1
	b, err := dialBucket(location[:nameAt])
	if err != nil {
		return nil, err
	}
	return b.open(ctx, location[nameAt:])
}
