package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Generation is the part of an archive that one history of one store has written. A store that is restored, or is trusted
// though it is behind, begins the next. The one before stays until that is whole.
type Generation struct {
	Number     int    // from 1
	ID         uint64 // random, but for its lineage
	Partitions int
}

// lineageBits are those of an ID that a generation has from the store's last, or from the one that the store was restored from.
const lineageBits = 1<<64 - 1<<32

func (g Generation) lineage() uint64 { return g.ID & lineageBits }

const (
	generationsDir   = "generations/"
	generationFormat = "%08d-%016x-%d"
	wholeSuffix      = ".whole"
	maxPartitions    = 1 << 16
)

// magic is all that the objects in generationsDir hold.
var magic = fmt.Appendf(nil, "stet archive %d\n", wire.Version)

func (g Generation) String() string {
	return fmt.Sprintf(generationFormat, g.Number, g.ID, g.Partitions)
}

func (g Generation) wholeName() string { return generationsDir + g.String() + wholeSuffix }

func parseGeneration(name string) (g Generation, ok bool) {
	_, err := fmt.Sscanf(name, generationFormat, &g.Number, &g.ID, &g.Partitions)
	return g, err == nil && g.String() == name && g.Number > 0 && g.Partitions > 0 && g.Partitions <= maxPartitions
}

// IsFolder reports whether a name is that of one of the folders at the top of an archive.
func IsFolder(name string) bool {
	_, isGeneration := parseGeneration(name)
	return isGeneration || name+"/" == generationsDir
}

// A listing is an archive's generations.
type listing struct {
	all   []Generation // oldest first
	whole map[Generation]bool
	// unnamed are those that have a folder, and nothing in generationsDir. They count as whole, so a missing manifest is damage.
	unnamed map[Generation]bool
}

func listGenerations(ctx context.Context, objects Objects) (listing, error) {
	l := listing{whole: map[Generation]bool{}, unnamed: map[Generation]bool{}}
	folders, err := objects.List(ctx, "") // first, since a generation is named before it has one
	if err != nil {
		return l, err
	}
	names, err := objects.List(ctx, generationsDir)
	for _, name := range names {
		name, whole := strings.CutSuffix(name, wholeSuffix)
		if g, ok := parseGeneration(name); ok {
			l.whole[g] = l.whole[g] || whole
		}
	}
	for _, name := range folders {
		g, ok := parseGeneration(strings.TrimSuffix(name, "/"))
		if _, isNamed := l.whole[g]; ok && !isNamed {
			l.whole[g], l.unnamed[g] = true, true
		}
	}
	l.all = slices.SortedFunc(maps.Keys(l.whole), func(a, b Generation) int { return cmp.Compare(a.String(), b.String()) })
	return l, err
}

func (l listing) newest() Generation {
	if len(l.all) == 0 {
		return Generation{}
	}
	return l.all[len(l.all)-1]
}

// Exists reports whether any store has begun an archive among the objects.
func Exists(ctx context.Context, objects Objects) (bool, error) {
	l, err := listGenerations(ctx, objects)
	return len(l.all) > 0, err
}

// IsAnothers reports whether a store that is filled from the generation of some name, or from a backup for "", would find the objects
// to be another's archive. One that still has that generation is not, though its cluster may yet object.
func IsAnothers(ctx context.Context, objects Objects, generation string) (bool, error) {
	l, err := listGenerations(ctx, objects)
	from, isNamed := parseGeneration(generation)
	if err != nil || !isNamed || slices.Contains(l.all, from) {
		return !isNamed && len(l.all) > 0, err
	}
	if err := l.checkOnlyDrafts(ctx, objects, from); !errors.Is(err, ErrForeign) {
		return false, err
	}
	return true, nil
}

// A setting is what a store knows of its archives. It is the last record of catalog.ArchiveLog, and no restore carries it over.
type setting struct {
	Begun   []begun           `json:"begun,omitempty"` // oldest first
	Current *destination      `json:"current,omitempty"`
	Move    *move             `json:"move,omitempty"`
	Behind  map[int]time.Time `json:"behind,omitempty"` // by partition; see lag.go

	HadSecondCopy bool `json:"had_second_copy,omitempty"` // see second_copy.go

	// Either of these lets the store begin one generation in an archive that is not its own.
	Supersedes bool      `json:"supersedes,omitempty"`
	Restored   *restored `json:"restored,omitempty"`
	Unanswered bool      `json:"unanswered,omitempty"` // it has sent a challenge since, in vain

	end store.Pos
}

// begun is a generation of this store.
type begun struct {
	Generation
	Location string
	Time     time.Time
	Key      indexKey
	Age      time.Duration // it is at least so old, by the monotonic clocks of the first partition's owners
	Listed   bool          // the archive is known to have had it
	Follows  Generation    `json:",omitzero"`  // the newest in the archive until then
	IsSpare  bool          `json:",omitempty"` // it was begun for a move, and the store has not changed over to it
}

// restored is the state of an archive that a store was filled from.
type restored struct {
	Generation
	Passes []uint64   // by partition
	Newest Generation // of all that had been begun
}

func readSetting(ctx context.Context, st store.Store) (s setting, err error) {
	last, err := st.Last(ctx, catalog.ArchiveLog)
	if s.end = last.Pos; err == nil && last.Number > 0 {
		err = json.Unmarshal(last.Data, &s)
	}
	return s, err
}

// keptSettings is how many records the log of the setting may gather.
const keptSettings = 64

// save fails with store.ErrConflict if the setting has changed since it was read.
func (s *setting) save(ctx context.Context, st store.Store) error {
	data, err := json.Marshal(s)
	if err == nil {
		s.end, err = st.Append(ctx, catalog.ArchiveLog, s.end, data)
	}
	if err == nil && s.end.Number%keptSettings == 0 {
		_ = st.Trim(ctx, catalog.ArchiveLog, s.end.Number, s.end) // or the next time
	}
	return err
}

func changeSetting(ctx context.Context, st store.Store, change func(*setting)) error {
	for {
		s, err := readSetting(ctx, st)
		if err != nil {
			return err
		}
		change(&s)
		if err := s.save(ctx, st); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// last returns the newest of the store's generations that matches, or nil.
func (s *setting) last(matches func(begun) bool) *begun {
	for i, b := range slices.Backward(s.Begun) {
		if matches(b) {
			return &s.Begun[i]
		}
	}
	return nil
}

func (s *setting) find(g Generation) *begun {
	return s.last(func(b begun) bool { return b.Generation == g })
}

// LastLocation returns where a store last began an archive, or "".
func LastLocation(ctx context.Context, st store.Store) (string, error) {
	s, err := readSetting(ctx, st)
	if len(s.Begun) == 0 {
		return "", err
	}
	return s.Begun[len(s.Begun)-1].Location, err
}

// Supersede lets a store begin a new generation, whatever its archive holds. That is deleted once the new one is whole.
func Supersede(ctx context.Context, st store.Store) error {
	return changeSetting(ctx, st, func(s *setting) { s.Supersedes, s.Unanswered = true, false })
}

var (
	// ErrForeign means that the archive's newest generation is another store's, and that this one may not take it over.
	ErrForeign = errors.New("the archive was not written by this store, and the store may not take it over")
	// ErrGone means that the archive no longer has the generation which this store began there.
	ErrGone = errors.New("the archive no longer has what this store wrote to it")
	// ErrBehind means that the store lacks something which was read from it for the archive.
	ErrBehind = errors.New("the store is behind its archive")
)

// Check returns the generation that a store is writing in the archive at a location. That is the zero Generation if the store
// has yet to begin one there. It writes nothing.
func Check(ctx context.Context, objects Objects, st store.Store, location string) (Generation, error) {
	s, err := readStanding(ctx, objects, st, location)
	if err != nil || s.own == nil || !slices.Contains(s.all, s.own.Generation) {
		return Generation{}, err
	}
	return s.own.Generation, nil
}

// A standing is how a store and an archive are related.
type standing struct {
	setting
	listing
	own *begun // in the setting; nil if a generation is to be begun
}

func readStanding(ctx context.Context, objects Objects, st store.Store, location string) (s standing, err error) {
	if s.setting, err = readSetting(ctx, st); err != nil {
		return s, err
	}
	for {
		if s.listing, err = listGenerations(ctx, objects); err != nil {
			return s, err
		}
		refusal, before := s.judge(ctx, objects, location), s.end
		if refusal == nil {
			return s, nil
		}
		// Another node may have begun a generation between the two reads.
		if s.setting, err = readSetting(ctx, st); err != nil || s.end == before {
			return s, cmp.Or(err, refusal)
		}
	}
}

// judge sets own, or fails if the store must leave the archive alone.
func (s *standing) judge(ctx context.Context, objects Objects, location string) error {
	s.all = slices.DeleteFunc(s.all, func(g Generation) bool { return s.find(g) != nil && s.find(g).IsSpare && !s.whole[g] })
	newest := s.newest()
	here := s.last(func(b begun) bool { return b.Location == location && !b.IsSpare })
	hasLeft := here != s.last(func(b begun) bool { return !b.IsSpare }) // so the place may have been emptied
	isUnlisted := here != nil && !hasLeft && here.Number > newest.Number
	switch {
	case s.Supersedes:
		return nil
	case isUnlisted && here.Listed:
		return fmt.Errorf("%w: %s%v is missing (every node must see the same bucket or directory)", ErrGone, generationsDir, here.Generation)
	case isUnlisted:
		s.own = here
		return nil
	case len(s.all) == 0:
		return nil
	case s.Restored != nil && s.find(newest) == nil:
		return s.checkRestored(ctx, objects)
	}
	// Nodes may know one archive by different paths, so the location plays no part here.
	if s.own = s.find(newest); s.own == nil || s.own.IsSpare {
		return ErrForeign
	}
	return nil
}

// checkRestored fails if the archive has gone on since the store was filled from it: the operator's word was for what it was then.
func (s *standing) checkRestored(ctx context.Context, objects Objects) error {
	from := s.Restored
	at := slices.Index(s.all, from.Generation)
	if at < 0 {
		return s.checkOnlyDrafts(ctx, objects, from.Generation)
	} else if s.newest() != from.Newest || slices.ContainsFunc(s.all[at+1:], func(g Generation) bool { return s.whole[g] }) {
		return ErrForeign
	}
	for partition, pass := range from.Passes {
		highest, err := place{from.Generation, partition}.highestPass(ctx, objects)
		if err != nil {
			return err
		}
		if highest > pass {
			return fmt.Errorf("%w as it is now: another cluster has written to it since", ErrForeign)
		}
	}
	return nil
}

// checkOnlyDrafts lets a restored store into the place to which the lost one was moving its archive.
func (l listing) checkOnlyDrafts(ctx context.Context, objects Objects, from Generation) error {
	for _, g := range l.all {
		if g.lineage() != from.lineage() {
			return ErrForeign
		}
		for partition := range g.Partitions {
			if pass, err := (place{g, partition}).highestPass(ctx, objects); err != nil || pass > 0 || l.whole[g] {
				return cmp.Or(err, ErrForeign)
			}
		}
	}
	return nil
}

// join returns a standing whose own generation is in the archive. It begins one if need be.
func (s *shipper) join(ctx context.Context) (standing, error) {
	for {
		now, err := readStanding(ctx, s.objects, s.setting, s.cfg.Location)
		if now.Move != nil {
			s.noteMove(movingTo(now.Move.To))
		}
		switch {
		case now.Current != nil && now.Current.id() != s.cfg.destination().id():
			return now, errSuperseded
		case err != nil:
			return now, err
		case now.own == nil:
			err = s.begin(ctx, now)
		case now.unnamed[now.own.Generation]:
			err = cmp.Or(s.objects.Put(ctx, now.own.wholeName(), magic), s.objects.Put(ctx, generationsDir+now.own.String(), magic))
		case now.own.Listed:
			return now, nil
		default:
			if err = s.objects.Put(ctx, generationsDir+now.own.String(), magic); err == nil {
				now.own.Listed = true
				err = now.save(ctx, s.host.Store)
			}
		}
		if err != nil && !errors.Is(err, store.ErrConflict) {
			return now, err
		}
	}
}

// begin records a new generation in the store. The conditional append lets only one of the nodes do so.
func (s *shipper) begin(ctx context.Context, now standing) error {
	if _, err := s.addGeneration(ctx, &now); err != nil {
		return err
	}
	now.Move = nil
	return now.save(ctx, s.host.Store)
}

// addGeneration adds the next one to a setting, which it does not save.
func (s *shipper) addGeneration(ctx context.Context, now *standing) (*begun, error) {
	if now.mustChallenge() && !s.cfg.IsSecondCopy() {
		return nil, errMustChallenge
	}
	if err := s.checkStaysLocked(ctx, now.listing); err != nil {
		return nil, err
	}
	var key wire.Writer
	for len(key) < indexKeyBytes {
		key.Fixed(s.env.Random())
	}
	g := Generation{now.newest().Number + 1, s.env.Random(), s.host.Partitions}
	if now.Restored != nil {
		g.ID = g.ID&^lineageBits | now.Restored.lineage()
	} else if n := len(now.Begun); n > 0 {
		g.ID = g.ID&^lineageBits | now.Begun[n-1].lineage()
	}
	if gone := now.last(func(b begun) bool { return b.Location == s.cfg.Location }); gone != nil && gone.Number >= g.Number {
		g.Number = gone.Number + 1 // and that one is listed again, so that whatever is left of it will be deleted
		if err := s.objects.Put(ctx, generationsDir+gone.String(), magic); err != nil {
			return nil, err
		}
	}
	now.Begun = append(now.Begun, begun{Generation: g, Follows: now.newest(), Location: s.cfg.Location, Time: s.host.Date().UTC(), Key: indexKey(key)})
	now.Supersedes, now.Restored = false, nil
	return now.find(g), nil
}
