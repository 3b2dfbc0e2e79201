package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// An Identity says which backup one is, and whose. It gives away nothing that the backup holds.
type Identity struct {
	ID string
	// Cluster is a hash of the key in recovery.Setting. So a cluster that is restored has that of its backup, and one that is
	// started empty has another, though its secret is the same. It is "" if no owner has ever started.
	Cluster string
	// Branch is the ID and the start of the recovery.Setting, one of which changes whenever the cluster goes back in time.
	Branch uint64
	Loss   bool // some recovery has been after a loss
	// Holds has the ids of the backups since which the cluster had lost nothing; see held.go. It is nil in a backup by release 1.0.
	Holds []string
}

// Covers reports whether a backup has all that an earlier one of its cluster has, but for what was deleted on purpose.
func (i Identity) Covers(earlier Identity) bool {
	isDamaged := i.Loss && !(i.Branch == earlier.Branch && earlier.Loss) // that can take data without an election
	return !isDamaged && slices.Contains(i.Holds, earlier.ID)
}

// Note returns what Covers needs of an earlier backup, as words that can be stored unencrypted.
func (i Identity) Note() []string {
	if i.Cluster == "" {
		return []string{i.ID}
	}
	return strings.Fields(fmt.Sprintln(i.ID, i.Cluster, i.Branch, i.Loss, i.Holds != nil))
}

// ParseNote is the inverse of Note.
func ParseNote(words []string) (i Identity, err error) {
	if len(words) < 2 {
		return i, nil
	}
	var hasHolds bool
	_, err = fmt.Sscan(strings.Join(words, " "), &i.ID, &i.Cluster, &i.Branch, &i.Loss, &hasHolds)
	if hasHolds {
		i.Holds = []string{}
	}
	return i, err
}

// Identify reads the start of a backup, and somewhat more.
func Identify(from io.Reader) (Identity, error) {
	r := &reader{in: bufio.NewReader(from)}
	first, err := r.header()
	identity := Identity{ID: first.ID, Holds: first.Holds}
	for err == nil {
		var kind byte
		var payload []byte
		if kind, payload, err = r.frame(); err != nil || kind != frameLog {
			break
		}
		var log Log
		if log, err = decodeLog(payload); err != nil || log.Kind != store.Setting {
			break
		}
		if log.Log == recovery.Log && len(log.Records) > 0 {
			setting, err := recovery.Decode(log.Records[len(log.Records)-1])
			sum := sha256.Sum256(append([]byte("stet cluster "), setting.Key...))
			identity.Cluster, identity.Branch = hex.EncodeToString(sum[:12]), uint64(setting.Began.Unix())<<32|uint64(setting.ID)
			identity.Loss = slices.ContainsFunc(log.Records, func(record []byte) bool { // one that has been ended no longer says so
				setting, _ := recovery.Decode(record)
				return setting.Loss
			})
			return identity, err
		}
	}
	return identity, err
}
