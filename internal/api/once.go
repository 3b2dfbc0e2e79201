package api

import (
	"context"
	"fmt"
	"hash/fnv"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
)

// An import is made once. The texts alone cannot ensure that: a word that an import added and a co-editor then deleted
// looks just like one that is still to be added. So before an attempt sends anything, it notes with the manuscript's
// versions which laptop it is and what it will send. The ledger then says exactly how much of that was saved:
//
//	saved     a repeat
//	nothing   starts afresh
//	a part    makes the rest
//	all       changes nothing, and is refused if the manuscript no longer has all that the file changed
//
// The record may be ahead of a log that has been restored. So it names places in the log, and what that lacks does not count.
//
// A text can come back to a version that it had, and a fresh export of it be changed as the last one was. That is no
// repeat. So a file's stamp is its version's digest and then, once a file with that stamp has been imported, ".1", ".2"
// and so on. Release 1.0 kept no record, so any of its imports counts as one of each plain stamp that there was by then.

// The facts that are noted. The first four are about a stamp. The others follow an import's key, and those of one attempt its
// number too. An attempt that keeps its body is also noted under its stamp, where a file that was edited further finds it.
const (
	factUsed = "used"
	factBody = "body" // the digest of what a file with that stamp stood for

	factThreads = "threads" // the nth file with that stamp has changed the comments
	factTraces  = "traces"  // of those changes, which are noted before they are sent, with factBegun and factLast

	factSaved    = "saved"    // all of it
	factComments = "comments" // they have been stored

	factBegun      = "begun"
	factLaptop     = "laptop"     // its id
	factStart      = "start"      // the digest of the text that it edited
	factOthers     = "others"     // othersEdits at that time
	factCheckpoint = "checkpoint" // the ledger's then
	factAlone      = "alone"      // nobody else had edited since the last attempt that saved a part
	factLast       = "last"       // the stamp of its last edit
	factPlanned    = "planned"    // the ID of its body's version
	factText       = "text"       // the digest of all that it inserts
)

// digestIn returns the digest in a stamp.
func digestIn(stamp string) string {
	digest, _, _ := strings.Cut(stamp, ".")
	return digest
}

// freshStamp returns the first stamp for a version that no import has had.
func freshStamp(set *versions.Set, digest string) string {
	stamp := digest
	for n := 1; set.Noted(factUsed, stamp) || set.PrecedesUnknownImport(stamp); n++ {
		stamp = fmt.Sprint(digest, ".", n)
	}
	return stamp
}

// An importRecord is what is known of the earlier attempts at one import.
type importRecord struct {
	set *versions.Set
	key string // the same for any file that says the same, and has the same stamp

	laptops []uint64  // of each attempt, or 0 if the ledger no longer knows
	partial []attempt // those that saved some of their edits
	made    bool      // one saved all of them, or may have
	unknown bool      // it counts as made only because release 1.0 may have made it

	commented bool  // its comments have been stored
	traced    []any // the fact that will say so of this attempt's traces
}

type attempt struct {
	number int
	ticks  uint32 // that its saved edits take
}

// recordOf reads the record of an upload. Every earlier import must have left the ledger, or have been retired.
func (a *API) recordOf(ctx context.Context, name string, u upload, l *manuscriptlog.Ledger) (*importRecord, error) {
	set, err := a.server.Versions(name).Load(ctx)
	if err != nil {
		return nil, err
	}
	rec := &importRecord{set: set, key: fmt.Sprintln(u.Version, u.Text.Digest(), hashOf(u.Threads, u.Exported))}
	if u.Version == "" {
		rec.key += fmt.Sprint(l.Origin) // the same file may start the next manuscript of this name
	}
	if u.replacesAnything() {
		return rec, nil
	}
	if rec.made, err = a.holds(ctx, name, l, set, rec.key, factSaved); err != nil {
		return nil, err
	}
	if set.Noted(rec.key, factComments) {
		threads, err := a.ledger(ctx, name+comments)
		if err == nil {
			rec.commented, err = a.holds(ctx, name+comments, threads, set, rec.key, factComments)
		}
		if err != nil {
			return nil, err
		}
	}
	for n := 0; set.Noted(rec.key, n, factBegun); n++ {
		m, made, err := a.outcomeOf(ctx, name, l, set, rec.key, n)
		if err != nil {
			return nil, err
		}
		rec.laptops = append(rec.laptops, m.ID)
		if made {
			rec.made = true
		} else if m.Last.Tick > 0 {
			rec.partial = append(rec.partial, attempt{n, m.Last.Tick})
		}
	}
	return rec, nil
}

// outcomeOf returns the row of the nth attempt under a key, if the ledger has it, and whether all its edits were saved, or may have been.
func (a *API) outcomeOf(ctx context.Context, name string, l *manuscriptlog.Ledger, set *versions.Set, key string, n int) (_ manuscriptlog.Member, made bool, err error) {
	for _, m := range l.Members {
		if path.Base(m.Name) == importer && set.Noted(key, n, factLaptop, m.ID) {
			return m, m.Last.Tick > 0 && set.Noted(key, n, factLast, m.Last), nil
		}
	}
	made, err = a.holds(ctx, name, l, set, key, n, factBegun) // it is forgotten, or else the log has never had it
	return manuscriptlog.Member{}, made, err
}

// noteSavedBodies makes up for servers that died between saving a file with an upload's stamp, and noting that they had.
// If the ledger has forgotten whether one did, either guess could give a wrong text, so the upload is refused.
func (a *API) noteSavedBodies(ctx context.Context, v *virtualLaptop, u upload, rec *importRecord) error {
	for n := 0; rec.set.Noted(u.Version, n, factBegun); n++ {
		for _, id := range rec.set.Numbers(u.Version, n, factPlanned) {
			body, kept := rec.set.Get(int(id))
			if !kept || rec.set.Noted(u.Version, factBody, body.Digest) {
				continue
			}
			m, made, err := a.outcomeOf(ctx, v.request.name, v.Ledger(), rec.set, u.Version, n)
			if forgotten := err == nil && made && m.ID == 0; forgotten {
				if rec.made {
					continue // planOnce lets a repeat change nothing
				}
				return fail(http.StatusPreconditionFailed, "an earlier import of a file of this version broke off, and it is no longer known how much of it "+
					"was saved; nothing was changed: to make all of this file's changes, use --base %s (If-Match)", freshStamp(rec.set, digestIn(u.Version)))
			}
			if err == nil && made {
				err = a.note(ctx, v, rec, func(s *versions.Set) {
					s.Reached(body.Digest, v.Ledger())
					s.NoteAt(v.Ledger().Place(), u.Version, factBody, body.Digest)
				})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// holds reports whether a fact is noted, at a place whose effect a manuscript has.
func (a *API) holds(ctx context.Context, name string, l *manuscriptlog.Ledger, set *versions.Set, fact ...any) (bool, error) {
	if !set.Noted(fact...) {
		return false, nil
	}
	return a.hasEffectOf(ctx, name, l, set.PlaceOf(fact...))
}

// recallLost makes up for a record that is missing: release 1.0 kept none, or a restore has lost it and a laptop has brought the
// import's edits back.
func (a *API) recallLost(ctx context.Context, v *virtualLaptop, u upload, rec *importRecord) error {
	own, name := v.Ledger(), v.request.name
	if rec.made || u.replacesAnything() {
		return nil
	}
	log := a.server.VersionsOf(name, own)
	if own.Adopted > own.Sealed { // or a cut has noted its imports
		stored, err := a.server.Read(ctx, name)
		if err == nil {
			err = log.NoteAdoptedImports(ctx, stored.Ledger, stored.Archive)
		}
		if err == nil {
			rec.set, err = log.Load(ctx)
		}
		if err != nil {
			return err
		}
	}
	lost := []any{versions.FactLost, own.Erasures, own.Member(v.ID()).Errand()}
	if !rec.set.Noted(lost...) {
		isUnknown := func(m manuscriptlog.Member) bool { return hasImported(m) && m.Errand() == manuscriptlog.UnknownErrand }
		rec.unknown = len(rec.laptops) == 0 &&
			(rec.set.PrecedesUnknownImport(u.Version) || u.Version == "" && slices.ContainsFunc(own.Members, isUnknown))
		rec.made = rec.unknown
		return nil
	}
	rec.made = true
	return log.Update(ctx, func(s *versions.Set) error {
		s.Forget(lost...)
		s.Note(factUsed, u.Version)
		s.NoteAt(own.Place(), rec.key, factSaved)
		rec.set = s
		return nil
	})
}

func hashOf(values ...any) uint64 {
	hash := fnv.New64a()
	fmt.Fprintln(hash, values...)
	return hash.Sum64()
}

// othersEdits returns a number that changes whenever a laptop edits, unless it is an attempt at this import.
func (rec *importRecord) othersEdits(l *manuscriptlog.Ledger) (sum uint64) {
	for _, m := range l.Members {
		if m.Last.Tick > 0 && !slices.Contains(rec.laptops, m.ID) {
			sum += hashOf(m.ID, m.Last)
		}
	}
	return sum
}

// alone reports whether it is certain that nobody has edited since the last attempt that saved a part read the text.
// The rows show that only if none can have been forgotten meanwhile, which happens only at a checkpoint.
func (rec *importRecord) alone(l *manuscriptlog.Ledger) bool {
	if len(rec.partial) == 0 {
		return false
	}
	n := rec.partial[len(rec.partial)-1].number
	listsAll := l.HasAllRows() || rec.set.Noted(rec.key, n, factCheckpoint, l.Checkpoint)
	return listsAll && rec.set.Noted(rec.key, n, factOthers, rec.othersEdits(l))
}

// noteAttempt saves all that a repeat needs to know of edits that a laptop has made to a text, and not yet sent.
func (a *API) noteAttempt(ctx context.Context, v *virtualLaptop, rec *importRecord, u upload, p plan) error {
	a.keepSteps(ctx, v)
	n := len(rec.laptops)
	facts := [][]any{
		{versions.FactKnown, v.ID()},
		{factUsed, u.Version},
		{rec.key, n, factLaptop, v.ID()},
		{rec.key, n, factStart, v.reading.Text.Digest()},
		{rec.key, n, factStart, v.reading.Pack().Digest()}, // its version's, which differs if it has long comments
		{rec.key, n, factOthers, rec.othersEdits(v.Ledger())},
		{rec.key, n, factCheckpoint, v.Ledger().Checkpoint},
		{rec.key, n, factLast, v.made.last},
		{rec.key, n, factText, insertedBy(p.patch)},
	}
	if rec.alone(v.Ledger()) {
		facts = append(facts, []any{rec.key, n, factAlone})
	}
	return a.note(ctx, v, rec, func(s *versions.Set) {
		s.NoteAt(v.Ledger().Place(), rec.key, n, factBegun)
		for _, fact := range facts {
			s.Note(fact...)
		}
		if body, kept := s.Find(p.body.Digest()); kept && u.Version != "" && len(p.patch) > 0 {
			nth := 0
			for s.Noted(u.Version, nth, factBegun) {
				nth++
			}
			s.NoteAt(v.Ledger().Place(), u.Version, nth, factBegun)
			s.Note(u.Version, nth, factLaptop, v.ID())
			s.Note(u.Version, nth, factLast, v.made.last)
			s.NoteNumbers([]uint64{uint64(body.ID)}, u.Version, nth, factPlanned)
		}
	})
}

// noteTraces comes before a laptop sends an import's comments, so that they are never saved without their traces.
func (a *API) noteTraces(ctx context.Context, v *virtualLaptop, rec *importRecord, stamp string, sender *virtualLaptop, traces []document.Trace) error {
	if stamp == "" || len(traces) == 0 {
		return nil
	}
	var numbers []uint64
	for _, trace := range traces {
		numbers = append(numbers, trace.Key, trace.Value)
	}
	return a.note(ctx, v, rec, func(s *versions.Set) {
		n := 0
		for s.Noted(stamp, n, factBegun) {
			n++
		}
		s.Note(stamp, n, factBegun)
		s.Note(stamp, n, factLast, sender.ID(), sender.made.last)
		s.NoteNumbers(numbers, stamp, n, factTraces)
		rec.traced = []any{stamp, n, factThreads}
	})
}

// noteComments follows the storing of an import's comments. Its place is in their log.
func (a *API) noteComments(ctx context.Context, v *virtualLaptop, rec *importRecord) error {
	threads, err := a.ledger(ctx, v.request.name+comments)
	if err != nil {
		return err
	}
	return a.note(ctx, v, rec, func(s *versions.Set) {
		s.NoteAt(threads.Place(), rec.key, factComments)
		if rec.traced != nil {
			s.NoteAt(threads.Place(), rec.traced...)
		}
	})
}

// earlierTraces returns what the files with a stamp have changed in the comments, unless that was not saved or a restore has lost it.
func (a *API) earlierTraces(ctx context.Context, name, stamp string, set *versions.Set) (traces []document.Trace, _ error) {
	if !set.Noted(stamp, 0, factBegun) {
		return nil, nil
	}
	threads, err := a.ledger(ctx, name+comments)
	if err != nil {
		return nil, err
	}
	for n := 0; set.Noted(stamp, n, factBegun); n++ {
		sentAll := func(m manuscriptlog.Member) bool {
			return m.Last.Tick > 0 && set.Noted(stamp, n, factLast, m.ID, m.Last)
		}
		if made, err := a.holds(ctx, name+comments, threads, set, stamp, n, factThreads); err != nil {
			return nil, err
		} else if !made && !slices.ContainsFunc(threads.Members, sentAll) {
			continue
		}
		for pair := set.Numbers(stamp, n, factTraces); len(pair) >= 2; pair = pair[2:] {
			traces = append(traces, document.Trace{Key: pair[0], Value: pair[1]})
		}
	}
	return traces, nil
}

func insertedBy(patch delta.Delta) string { return delta.Delta{{Insert: patch.Text()}}.Digest() }

func (a *API) note(ctx context.Context, v *virtualLaptop, rec *importRecord, write func(*versions.Set)) error {
	return a.server.VersionsOf(v.request.name, v.Ledger()).Update(ctx, func(s *versions.Set) error {
		write(s)
		rec.set = s
		return nil
	})
}

// keepSteps stores what an attempt's edits do, unless they are saved all or not at all. Without that, a repeat may be refused.
func (a *API) keepSteps(ctx context.Context, v *virtualLaptop) {
	if !v.made.inParts() {
		return
	}
	if err := a.server.Versions(v.request.name).KeepSteps(ctx, v.ID(), v.made.steps, a.now()); err != nil {
		a.log.Warn("cannot keep the steps of an import", "manuscript", v.request.name, "error", err)
	}
}

// dropSteps follows an import that is all saved. If it fails, they expire.
func (a *API) dropSteps(ctx context.Context, v *virtualLaptop, rec *importRecord) {
	if !v.made.inParts() && len(rec.partial) == 0 {
		return
	}
	if err := a.server.Versions(v.request.name).DropSteps(ctx, append(rec.laptops, v.ID())); err != nil {
		a.log.Warn("cannot drop the steps of an import", "manuscript", v.request.name, "error", err)
	}
}

// planOnce is plan, but does not make again what earlier attempts have saved.
func (a *API) planOnce(ctx context.Context, name string, u upload, current delta.Delta, l *manuscriptlog.Ledger, rec *importRecord) (plan, error) {
	u.ledger = l
	if !rec.made {
		var err error
		if u.earlier, err = a.earlierBodies(ctx, name, u, rec.set); err != nil {
			return plan{}, err
		}
	}
	if len(rec.partial) > 0 && !rec.made {
		return a.planRest(ctx, name, u, current, rec, rec.alone(l))
	}
	p, err := a.plan(ctx, name, u, current, hasHadText(l))
	if err != nil || !rec.made || len(p.patch) == 0 {
		return p, err
	}
	evidence := "this file was imported before"
	if rec.unknown {
		evidence = "release 1.0, which kept no record of imports, may have imported this file before"
	}
	if u.Version == "" {
		return p, fail(http.StatusPreconditionRequired, "%s, and %q has changed since; to import it again, "+withForce, evidence, name)
	}
	return p, fail(http.StatusPreconditionFailed, "%s, and %q has changed since; nothing was changed: "+
		"to make its changes once more, use --base %s (If-Match)", evidence, name, freshStamp(rec.set, digestIn(u.Version)))
}

// earlierBodies returns what the last few files with an upload's stamp stood for, as far as that is kept. A file that was
// edited further after its import still has that stamp, unless the command could write the new one into it.
func (a *API) earlierBodies(ctx context.Context, name string, u upload, set *versions.Set) (bodies []delta.Delta, _ error) {
	const most = 8
	if u.Version == "" || !set.Noted(factUsed, u.Version) {
		return nil, nil
	}
	seen := map[string]bool{digestIn(u.Version): true}
	for _, v := range slices.Backward(set.List()) {
		if len(bodies) == most || seen[v.Digest] {
			continue
		}
		if imported, err := a.holds(ctx, name, u.ledger, set, u.Version, factBody, v.Digest); err != nil {
			return nil, err
		} else if !imported {
			continue
		}
		seen[v.Digest] = true
		if body, found, err := a.findVersion(ctx, name, u.ledger, v.Digest); err != nil {
			return nil, err
		} else if found {
			bodies = append(bodies, body)
		}
	}
	return bodies, nil
}

// planRest works out again what each interrupted attempt set out to do, and plans what the last has left undone.
func (a *API) planRest(ctx context.Context, name string, u upload, current delta.Delta, rec *importRecord, alone bool) (p plan, err error) {
	stuck := fail(http.StatusPreconditionFailed, "an earlier try made a part of this import, and the rest cannot be merged with what has "+
		"changed in %q since; restore the version from before it, or to discard the newer work use --base '*' (If-Match: *)", name)
	var last attempt
	var start delta.Delta // that last edited, with p.patch
	rest := func(now delta.Delta, alone bool) (delta.Delta, error) {
		saved := now
		if !alone {
			steps, err := a.server.Versions(name).Steps(ctx, rec.laptops[last.number])
			if err != nil {
				return nil, err
			} else if steps == nil || !rec.set.Noted(rec.key, last.number, factText, insertedBy(p.patch)) {
				return nil, stuck
			}
			if saved, err = u.format.SavedPart(start, p.patch, now, steps, last.ticks); err != nil {
				return nil, err
			}
			p.merged = p.merged || saved.Digest() != now.Digest()
		}
		patch, err := u.format.Merge(saved, delta.Compose(start, p.patch), now, u.Document)
		if conversion.IsVerdict(err) {
			return nil, stuck
		} else if err != nil {
			return nil, err
		}
		return u.format.ClearingLapsed(now, patch)
	}
	for i, try := range rec.partial {
		text, found, err := a.startOf(ctx, name, u.ledger, rec, try)
		switch {
		case err != nil:
			return p, err
		case !found && alone && rec.onlyReplaced(u):
			u.Version = anyVersion
			return a.plan(ctx, name, u, current, false)
		case !found:
			return p, stuck
		case i == 0:
			p, err = a.plan(ctx, name, u, text, false)
		default:
			p.patch, err = rest(text, rec.set.Noted(rec.key, try.number, factAlone))
		}
		if err != nil {
			return p, err
		}
		last, start = try, text
	}
	p.patch, err = rest(current, alone)
	return p, err
}

// startOf returns the text that an attempt edited, if that is kept.
func (a *API) startOf(ctx context.Context, name string, l *manuscriptlog.Ledger, rec *importRecord, try attempt) (_ delta.Delta, found bool, err error) {
	if rec.set.Noted(rec.key, try.number, factStart, delta.Delta{}.Digest()) {
		return nil, true, nil
	}
	for _, v := range rec.set.List() {
		if rec.set.Noted(rec.key, try.number, factStart, v.Digest) {
			return a.findVersion(ctx, name, l, v.Digest)
		}
	}
	return nil, false, nil
}

// onlyReplaced reports whether the attempts so far had nobody's work to merge with.
func (rec *importRecord) onlyReplaced(u upload) bool {
	startedFrom := func(digest string) bool { return rec.set.Noted(rec.key, rec.partial[0].number, factStart, digest) }
	merged := func(try attempt) bool { return !rec.set.Noted(rec.key, try.number, factAlone) }
	return (startedFrom(digestIn(u.Version)) || startedFrom(delta.Delta{}.Digest())) && !slices.ContainsFunc(rec.partial[1:], merged)
}
