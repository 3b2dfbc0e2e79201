package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/repository"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// storeFlags name stores to use without a server.
type storeFlags struct{ list, secretFile string }

func (s *storeFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.list, "stores", "", "some of the store's nodes, as for \"stet server\"")
	cmd.Flags().StringVar(&s.secretFile, "secret-file", "", "their secret")
	cmd.MarkFlagsRequiredTogether("stores", "secret-file")
}

// dialPatience is how long a command waits for the first of the store's nodes to answer.
const dialPatience = 30 * time.Second

func (s *storeFlags) dial(cmd *cobra.Command) (*raftstore.Client, error) {
	secret, err := auth.LoadSecret(s.secretFile)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), dialPatience)
	defer cancel()
	return datanode.Dial(ctx, strings.Split(s.list, ","), secret)
}

func warnings(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func printSummary(out io.Writer, asJSON bool, did, location string, s backup.Summary) error {
	result := struct {
		backup.Summary
		Location string `json:"location"`
	}{s, location}
	return printResult(out, asJSON, result, func(w io.Writer) {
		fmt.Fprintf(w, "%s %d manuscripts and %d revocations (%s), as of %s: %s\n",
			did, s.Manuscripts, s.Revocations, byteSize(s.Bytes), s.Time.Local().Format(time.DateTime), location)
		if !s.Pinned {
			fmt.Fprintln(w, "This backup holds no pins, so laptops that are ahead of it may have to merge by paragraphs.")
		}
	})
}

// errUnreadable does not mean that a backup has failed: it holds all the other manuscripts.
var errUnreadable = errors.New("the backup is whole, but some manuscripts in it cannot be replayed; see `stet status`")

// reportFindings returns errUnreadable if that is the case.
func reportFindings(out io.Writer, found backup.Findings) error {
	for _, name := range found.Unpinned {
		fmt.Fprintf(out, "%q was cut too often to be pinned, so after a restore its laptops may have to merge by paragraphs.\n", name)
	}
	if len(found.Unreadable) > 0 {
		return fmt.Errorf("%w:\n%s", errUnreadable, strings.Join(found.Unreadable, "\n"))
	}
	return nil
}

type backupOptions struct {
	stores     storeFlags
	noPins     bool
	confirm    string
	publicKeys []string
	every      time.Duration
	keep       repository.Retention
}

func init() {
	var o backupOptions
	cmd := remoteCommand(&cobra.Command{
		Use:   "backup (FILE | DIRECTORY/ | s3://BUCKET/PREFIX | -)",
		Short: "Back up a running cluster, once or on a schedule",
		Long: "Write all that the cluster holds to a file, a directory, S3-compatible storage or the standard output. The backup\n" +
			"has every edit saved before it began. Each manuscript in it is replayed as a check. If one fails that, the backup\n" +
			"is stored all the same, no older one is deleted or replaced, and the command fails. It also fails, and stores\n" +
			"nothing, if the destination has a backup of another cluster than this one or the one that it was restored from.\n" +
			"It does not hold the cluster's secret: keep that too.\n\n" +
			"The newest backup pins the cut that it has of each manuscript, so that recovery after a restore is exact. A\n" +
			"backup takes those pins over once it is stored. For a copy that you would not restore from, give --no-pins.\n\n" +
			"S3 is configured by AWS_ENDPOINT_URL, AWS_REGION and AWS's usual sources of credentials.",
		Example: "  stet backup monday.stet\n" +
			"  stet backup s3://books/nightly --every 24h --keep 7 --keep-weekly 8 --encrypt-to age1...",
		Args: cobra.MaximumNArgs(1),
	}, o.run)
	o.stores.register(cmd)
	f := cmd.Flags()
	// --stores makes a backup while no server runs; the gain was not measured. It is off because without pins a restore
	// is not exact for laptops that are ahead. Use it when the servers are stopped. See journal/backup-pins.md.
	f.Lookup("stores").Usage = "read the store directly, at these nodes, which needs no server but takes no pins"
	// --no-pins makes an extra copy without taking the pins from the regular series. It is off because only a backup
	// with pins restores exactly: in a test without them, 2 of 10 manuscripts adopted a state. Turn it on for any copy
	// outside that series. The gain was not measured. See journal/backup-pins.md.
	f.BoolVar(&o.noPins, "no-pins", false, "leave the pins with the newest backup")
	f.StringVar(&o.confirm, "confirm", "", "make no backup: say that the one with this id, which was written to -, is now stored")
	// --encrypt-to keeps a backup from whoever can read its destination. It is off because it needs your key, without
	// which nothing can be restored. Turn it on unless the destination is as private as the cluster. Neither gain nor
	// cost was measured. See docs/operating.md; the journal has only journal/bugs/FI27-empty-backup-key.md.
	f.StringSliceVar(&o.publicKeys, "encrypt-to", nil, "public keys from \"stet backup-key\" or age-keygen")
	// --every makes backups without a scheduler. It is off because the command then never ends. Turn it on under a
	// supervisor, with a token that outlasts it. The gain was not measured. See journal/adoption.md.
	f.DurationVar(&o.every, "every", 0, "keep running, and make a backup whenever the newest is this old")
	// --keep and --keep-weekly bound the room that a series takes; the gain was not measured. They are off because they
	// delete backups. Turn them on for a scheduled series. No journal entry covers the choice; see docs/operating.md.
	f.IntVar(&o.keep.Last, "keep", 0, "keep only so many of the newest backups, and the last of each of so many days, or periods of --every (default: delete none)")
	f.IntVar(&o.keep.Weekly, "keep-weekly", 0, "also keep the last backup of each of so many weeks")

	root.AddCommand(&cobra.Command{
		Use:   "backup-key FILE",
		Short: "Make a key for encrypted backups",
		Long: "Write a new private key to a file, and print its public key. Backups are made with the public key alone.\n" +
			"Keep the file away from the cluster: without it they cannot be restored.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return writeBackupKey(cmd.OutOrStdout(), args[0]) },
	})
}

func writeBackupKey(out io.Writer, path string) error {
	private, public, err := repository.NewKey()
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(private)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	_, err = fmt.Fprintln(out, public)
	return err
}

func (o *backupOptions) run(r *remote, args []string) error {
	if (o.confirm == "") != (len(args) == 1) {
		return errors.New("say where the backup should go, or else give --confirm")
	}
	if o.confirm != "" {
		return confirmBackup(r, o.confirm)
	}
	if r.Flags().Changed("encrypt-to") && len(o.publicKeys) == 0 {
		return errors.New("--encrypt-to was given no key; give one, or leave the flag out for a backup that anybody can read")
	}
	if o.keep.Last < 0 || o.keep.Weekly < 0 || o.every < 0 {
		return errors.New("--keep, --keep-weekly and --every cannot be negative; to keep every backup, leave the first two out")
	}
	job := backupJob{remote: r, backupOptions: o, destination: args[0]}
	var err error
	if job.recipients, err = repository.ParseRecipients(o.publicKeys); err != nil {
		return err
	}
	if repository.Is(job.destination) {
		job.repository, err = repository.At(job.destination)
	} else if o.every != 0 || o.keep != (repository.Retention{}) {
		err = errors.New("a schedule or a retention needs a directory, written with / at its end, or s3://BUCKET/PREFIX")
	}
	if err == nil && o.stores.list != "" {
		job.direct, err = o.stores.dial(r.Command)
	}
	if err != nil {
		return err
	}
	if o.every > 0 {
		o.keep.Period = o.every
		return job.repeat()
	}
	return job.once()
}

func confirmBackup(r *remote, id string) error {
	_, stop := showProgress(r.Command, "releasing the last backup's pins")
	defer stop()
	return r.call(http.MethodPost, "backups/"+url.PathEscape(id)+"/confirm", nil, nil)
}

// A backupJob makes backups to one destination.
type backupJob struct {
	*remote
	*backupOptions
	destination string
	repository  *repository.Repository // nil if the destination is one file
	recipients  repository.Recipients
	direct      store.Store // nil to go through a server

	unconfirmed *storedBackup // the last that this job stored, if its confirmation has failed and may yet succeed
}

// repeat goes by the newest backup in the repository, so a restart neither skips a backup nor makes one too soon.
func (j *backupJob) repeat() error {
	log := slog.New(slog.NewTextHandler(j.ErrOrStderr(), nil))
	ctx := j.Context()
	var failed bool
	for ctx.Err() == nil {
		entries, err := j.repository.List(ctx)
		var wait time.Duration
		if n := len(entries); n > 0 && !failed {
			wait = min(j.every, time.Until(entries[n-1].Time.Add(j.every)))
		}
		if err == nil && sleep(ctx, wait) {
			err = j.onceMore()
		}
		if errors.Is(err, errUnreadable) {
			log.Error("older backups are being kept", "error", err)
			err = nil
		} else if errors.Is(err, errAfterwards) {
			log.Error("the next backup is made as scheduled", "error", err)
			err = nil
		}
		failed = err != nil
		if failed && ctx.Err() == nil {
			wait = min(j.every, time.Minute)
			log.Error("the backup failed", "error", err, "next try in", wait)
			sleep(ctx, wait)
		}
	}
	return nil
}

// sleep reports whether ctx is still alive afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// A storedBackup is whole and durable.
type storedBackup struct {
	backup.Summary
	location   string
	unreadable error
}

// onceMore finishes the last backup rather than make another, since a new one each minute would fill the destination.
func (j *backupJob) onceMore() error {
	if j.unconfirmed != nil {
		return j.finish(*j.unconfirmed)
	}
	return j.once()
}

// once stores a backup. Only then does it release the older pins, and only after that does it delete older backups.
func (j *backupJob) once() error {
	previous, passedOver, err := j.previous()
	if err != nil {
		return err
	}
	switch {
	case j.direct != nil || j.noPins:
	case previous.ID != "":
		// Whoever stored that one may have died before this step. If it fails, the cluster keeps that one's pins anyway.
		confirmBackup(j.remote, previous.ID)
	case previous.location != "":
		if err := j.checkEverBackedUp(previous); err != nil {
			return err
		}
	}
	stored, err := j.store(previous, passedOver)
	if err != nil {
		return err
	}
	if stored.location != "-" {
		return j.finish(stored)
	}
	if stored.Pinned {
		fmt.Fprintf(j.ErrOrStderr(), "Once it is safely stored, run: stet backup --confirm %s\n", stored.ID)
	}
	return errors.Join(printSummary(j.ErrOrStderr(), j.json, "Backed up", stored.location, stored.Summary), stored.unreadable)
}

// checkEverBackedUp is all that can be asked about a backup that does not say whose it is.
func (j *backupJob) checkEverBackedUp(previous earlierBackup) error {
	var state api.Recovery
	if err := j.call(http.MethodGet, "recovery", nil, &state); err != nil || !state.NewestBackup.IsZero() {
		return err
	}
	return previous.ofAnotherCluster("this cluster has never confirmed a backup, so ")
}

// errAfterwards is for a failure that another backup would not mend.
var errAfterwards = errors.New("the backup is complete")

func (j *backupJob) finish(b storedBackup) error {
	j.unconfirmed = nil
	if b.Pinned {
		if err := confirmBackup(j.remote, b.ID); err != nil {
			if answer, ok := errors.AsType[*api.Error](err); !ok || answer.Message != backup.ErrSuperseded.Error() {
				j.unconfirmed = &b
			}
			return fmt.Errorf("%s is whole, but `stet backup --confirm %s` has still to succeed: %w", b.location, b.ID, err)
		}
	}
	if j.repository != nil && b.unreadable == nil { // an older backup may have the last good copy
		if _, err := j.repository.Prune(j.Context(), j.keep); err != nil {
			return fmt.Errorf("%s: %w, but older backups could not be deleted: %w", b.location, errAfterwards, err)
		}
	}
	if err := printSummary(j.OutOrStdout(), j.json, "Backed up", b.location, b.Summary); err != nil {
		return errors.Join(fmt.Errorf("%s: %w, but its summary could not be printed: %w", b.location, errAfterwards, err), b.unreadable)
	}
	return b.unreadable
}

// An earlierBackup is one that a destination has already.
type earlierBackup struct {
	backup.Identity
	location string
}

func (b earlierBackup) ofAnotherCluster(evidence string) error {
	return fmt.Errorf("nothing was stored, because %s%s is of another cluster. If that one's disks were lost, restore it "+
		"into empty stores. If this cluster is meant to be new, give its backups a place of their own", evidence, b.location)
}

// previous returns the newest backup at the destination that says whose it is. Failing that, it returns only the location of
// one that release 1.0 encrypted, or the zero value. It also returns those that it has passed over, for whatever reason.
func (j *backupJob) previous() (anonymous earlierBackup, passedOver []string, _ error) {
	var locations []string
	if j.repository != nil {
		entries, err := j.repository.List(j.Context())
		if err != nil {
			return earlierBackup{}, nil, err
		}
		for _, entry := range slices.Backward(entries) {
			locations = append(locations, j.repository.Location(entry))
		}
	} else if j.replacesFile() {
		locations = []string{j.destination}
	}
	for _, location := range locations {
		identity, err := identify(j.Context(), location)
		if errors.Is(err, errAnonymous) {
			anonymous.location = cmp.Or(anonymous.location, location)
		} else if err != nil && !errors.Is(err, backup.ErrDamaged) {
			return earlierBackup{}, nil, fmt.Errorf("cannot tell which cluster %s is of: %w", location, err)
		}
		if identity.Cluster != "" {
			return earlierBackup{identity, location}, passedOver, nil
		}
		passedOver = append(passedOver, location)
	}
	return anonymous, passedOver, nil
}

func (j *backupJob) replacesFile() bool {
	info, err := os.Lstat(j.destination)
	return j.destination != "-" && err == nil && info.Mode().IsRegular() && info.Size() > 0
}

var errAnonymous = errors.New("it is encrypted, and does not say whose it is")

// identify needs no key.
func identify(ctx context.Context, location string) (backup.Identity, error) {
	file, err := repository.Open(ctx, location)
	if err != nil {
		return backup.Identity{}, err
	}
	defer file.Close()
	in := bufio.NewReader(file)
	note, encrypted, err := repository.ReadNote(in)
	switch {
	case err == nil && !encrypted:
		return backup.Identify(in)
	case err == nil && len(note) == 0:
		return backup.Identity{}, errAnonymous
	case err != nil:
		return backup.Identity{}, err
	}
	return backup.ParseNote(note)
}

// setAside sees to it that no later backup deletes or replaces one.
func (j *backupJob) setAside(location string) (err error) {
	const why = "It may hold work that the cluster has lost, so it is kept until you delete it."
	if j.repository != nil {
		err = j.repository.Keep(j.Context(), location, why)
	} else {
		location, err = giveSecondName(location)
	}
	if err != nil {
		return fmt.Errorf("setting the last backup aside: %w", err)
	}
	fmt.Fprintf(j.ErrOrStderr(), "This cluster cannot be shown to have all of %s. %s\n", location, why)
	return nil
}

// giveSecondName returns a name that a file keeps when it is replaced. It may be repeated.
func giveSecondName(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	second := path + ".kept-" + info.ModTime().UTC().Format("20060102T150405.000Z")
	if err := os.Link(path, second); err == nil || errors.Is(err, os.ErrExist) {
		return second, nil
	}
	return second, os.Rename(path, second) // not every file system has links
}

// unreadableSuffix ends the name of a backup that has not taken the place of a file, because some of it cannot be replayed.
const unreadableSuffix = ".unreadable"

// spareUnreadable sets such a file aside if the next might replace it, and lack something of it.
func (j *backupJob) spareUnreadable(next backup.Identity) error {
	path := j.destination + unreadableSuffix
	if _, err := os.Stat(path); err != nil || !j.replacesFile() {
		return nil
	}
	if earlier, err := identify(j.Context(), path); err == nil && next.Covers(earlier) {
		return nil
	}
	if err := j.setAside(path); err != nil {
		return err
	}
	return os.RemoveAll(path) // or it would be set aside each time
}

// store makes a backup, unless it would follow one of another cluster. First it sets aside each backup that was looked at,
// unless the new one is shown to cover it. One that seems damaged may only have been read badly.
func (j *backupJob) store(previous earlierBackup, passedOver []string) (b storedBackup, err error) {
	update, stop := showProgress(j.Command, "backing up")
	defer stop()
	source, err := j.openSource()
	if err != nil {
		return b, err
	}
	defer source.Close()
	var start bytes.Buffer
	identity, err := backup.Identify(io.TeeReader(source, &start))
	if err != nil {
		return b, err
	}
	if previous.Cluster != "" && identity.Cluster != previous.Cluster {
		return b, previous.ofAnotherCluster("")
	}
	uncovered := passedOver
	if previous.Cluster != "" && !identity.Covers(previous.Identity) {
		uncovered = append(uncovered, previous.location)
	}
	for _, location := range uncovered {
		if err := j.setAside(location); err != nil {
			return b, err
		}
	}
	if err := j.spareUnreadable(identity); err != nil {
		return b, err
	}

	var found backup.Findings
	write := func(out io.Writer) error {
		return j.recipients.WithNote(identity.Note()...).Encrypt(out, func(plain io.Writer) (err error) {
			b.Summary, found, err = backup.Check(j.Context(), io.TeeReader(io.MultiReader(&start, source), plain), true, update)
			return err
		})
	}
	b.location = j.destination
	switch {
	case j.repository != nil:
		b.location, err = j.repository.Add(j.Context(), len(j.recipients) > 0, write)
	case j.destination == "-":
		err = write(j.OutOrStdout())
	default:
		err = writeFileAs(j.destination, j.readingBack(write), func() string {
			if len(found.Unreadable) > 0 && j.replacesFile() {
				b.location += unreadableSuffix
			}
			return b.location
		})
	}
	if err == nil {
		b.unreadable = reportFindings(j.ErrOrStderr(), found)
	}
	return b, err
}

// readingBack has a file read back while it still has its temporary name.
func (j *backupJob) readingBack(write func(io.Writer) error) func(io.Writer) error {
	return func(out io.Writer) error {
		file, written := out.(*os.File), sha256.New()
		if err := cmp.Or(write(io.MultiWriter(file, written)), file.Sync()); err != nil {
			return err
		}
		return repository.ReadBack(j.Context(), file.Name(), written.Sum(nil))
	}
}

func (j *backupJob) openSource() (io.ReadCloser, error) {
	switch {
	case j.direct != nil:
		in, out := io.Pipe()
		go func() { out.CloseWithError(backup.Write(j.Context(), out, j.direct, nil)) }()
		return in, nil
	case j.noPins:
		return j.open(j.Context(), http.MethodGet, "backup", nil)
	}
	return j.open(j.Context(), http.MethodPost, "backups", nil)
}
