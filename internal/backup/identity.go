package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// An Identity says which backup one is, and whose. It gives away nothing that the backup holds.
type Identity struct {
	ID string
	// Cluster is a hash of the key in server.Recovery. So a cluster that is restored has that of its backup, and one that is
	// started empty has another, though its secret is the same. It is "" if no owner has ever started.
	Cluster string
	// Branch is the ID in server.Recovery, which changes whenever the cluster goes back in time.
	Branch  uint32
	Follows string // as in Summary
}

// Covers reports whether a backup has all that an earlier one of its cluster has, but for what was deleted on purpose.
func (i Identity) Covers(earlier Identity) bool {
	return i.Branch == earlier.Branch || i.Follows == earlier.ID
}

// Identify reads the start of a backup, and somewhat more.
func Identify(from io.Reader) (Identity, error) {
	r := &reader{in: bufio.NewReader(from)}
	summary, err := r.header()
	identity := Identity{ID: summary.ID, Follows: summary.Follows}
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
		if log.Log == server.RecoveryLog && len(log.Records) > 0 {
			recovery, err := server.DecodeRecovery(log.Records[len(log.Records)-1])
			sum := sha256.Sum256(append([]byte("stet cluster "), recovery.Key...))
			identity.Cluster, identity.Branch = hex.EncodeToString(sum[:12]), recovery.ID
			return identity, err
		}
	}
	return identity, err
}
