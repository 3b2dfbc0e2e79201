package partition

import "github.com/stetsync/stet/internal/link"

// Saving does not wait for the archive, since laptops bring back what a restore lacks. They cannot bring back an erasure or a
// revocation, nor the edits of one that has deleted its copy. So those are confirmed only once the archive has them.

// AfterArchived is that of a manuscript.Log.
func (p *partition) AfterArchived(then func(archived bool, err error)) {
	var stopWaiting, stopTimer func()
	finish := func(archived bool, err error) {
		p.mu.Lock()
		defer p.Unlock()
		if first := then; first != nil {
			then = nil
			stopWaiting()
			stopTimer()
			first(archived, err)
		}
	}
	stopTimer = p.set.Env.After(link.ArchivePatience, func() { finish(false, nil) })
	stopWaiting = p.set.cfg.AfterCopied(p.number, func(err error) { finish(err == nil, err) })
}

func (p *partition) awaitArchive(c caller, unlessFailing bool) {
	switch {
	case p.set.cfg.AfterCopied == nil:
		c.answerForPartition(true, nil)
	case unlessFailing && p.set.cfg.ArchiveFails(p.number):
		c.answerForPartition(false, nil)
	default:
		p.AfterArchived(c.answerForPartition)
	}
}
