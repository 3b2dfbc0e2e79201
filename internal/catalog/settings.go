package catalog

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/store"
)

const outboxPrefix = "outbox "

// OutboxLog is where a partition's undelivered webhooks are saved.
func OutboxLog(partition int) store.Log {
	return store.Log{Kind: store.Setting, Name: outboxPrefix + strconv.Itoa(partition)}
}

func isOutbox(setting store.Log) bool { return strings.HasPrefix(setting.Name, outboxPrefix) }

// usagePrefix starts the name of the setting that holds one subject's usage. Only subjects that use much have one.
const usagePrefix = "usage/"

// UsageLog holds what a subject has used.
func UsageLog(subject string) store.Log {
	return store.Log{Kind: store.Setting, Name: fmt.Sprintf("%s%x", usagePrefix, sha256.Sum256([]byte(subject)))}
}

func isUsage(log store.Log) bool { return strings.HasPrefix(log.Name, usagePrefix) }

// PassedOnLog counts the links that the guests of one link have made. It is a kind of usage.
func PassedOnLog(link string) store.Log {
	return store.Log{Kind: store.Setting, Name: fmt.Sprintf("%slinks/%x", usagePrefix, sha256.Sum256([]byte(link)))}
}

// SharedLog counts the links that a subject has made.
func SharedLog(subject string) store.Log { return PassedOnLog("subject " + subject) }

// EndedRecoveriesLog says which recovery each keyed call that ended one has meant.
var EndedRecoveriesLog = store.Log{Kind: store.Setting, Name: "ended recoveries"}

// BackupsLog is where package backup notes which backups hold pins. It is empty if the cluster has never begun one.
var BackupsLog = store.Log{Kind: store.Setting, Name: "backups"}

// BackupsMadeLog is where package backup notes which backups the store has all of.
var BackupsMadeLog = store.Log{Kind: store.Setting, Name: "backups made"}

// isWitness recognises the logs that release 1.1 left in every group, for the same purpose. Nothing reads them.
func isWitness(log store.Log) bool {
	return strings.HasPrefix(strings.TrimPrefix(log.Name, outboxPrefix), "witness ")
}

// IsPortable reports whether a setting belongs in a backup. The others describe one store.
func IsPortable(setting store.Log) bool {
	return setting != layoutLog && setting != ArchiveLog && setting != BackupsMadeLog &&
		!isUsage(setting) && !isOutbox(setting) && !isLater(setting) && !isWitness(setting)
}
