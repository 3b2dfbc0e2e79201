//go:build linux

package calls

import (
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A run is a whole record.
type run struct {
	api     []event
	laptops map[string][]event
}

func loadRun(dir string) *run {
	r := &run{api: readEvents(dir + "/api.record"), laptops: map[string][]event{}}
	for _, file := range must(filepath.Glob(dir + "/laptops/*.record")) {
		r.laptops[filepath.Base(file)] = readEvents(file)
	}
	for _, file := range must(filepath.Glob(dir + "/*.log")) {
		if crash := regexp.MustCompile(`(?m)^(panic: |fatal error: |.*http: panic).*`).Find(must(os.ReadFile(file))); crash != nil {
			r.api = append(r.api, event{Kind: "crash", Who: filepath.Base(file), Note: string(crash)})
		}
	}
	return r
}

// A verdict is what one judgement of a run has found.
type verdict struct {
	*run
	wrong    map[string][]string // examples, by rule
	counts   map[string]int
	zero     int64
	disaster event // if there was one; its Run is when the restored backup began
	recovery int64 // when that ended
	retiring bool

	hasArchive bool
}

func (v *verdict) fail(rule string, e *event, format string, args ...any) {
	v.wrong[rule] = append(v.wrong[rule], v.where(e)+fmt.Sprintf(format, args...))
}

func (v *verdict) where(e *event) string {
	return fmt.Sprintf("%s %s at %s, %s to %s: ", e.Kind, e.Doc, e.Who, v.clock(e.Start), v.clock(e.End))
}

func (v *verdict) clock(t int64) string {
	if t == 0 || t == never {
		return "-"
	}
	return fmt.Sprintf("%.3f", float64(t-v.zero)/1e6)
}

func (v *verdict) restored(e *event) bool { return v.disaster.Start > 0 && e.End > v.disaster.End }

// binds reports whether a call must reflect a write: that was confirmed before it began, and no restore has undone it.
func (v *verdict) binds(write, read *event) bool {
	return write != nil && write.ok() && write.End < read.Start && (!v.restored(read) || write.End < v.disaster.Run || write.Start > v.disaster.End)
}

// A fact is that something has been saved, with the times by which a client knew so.
type fact struct {
	made, known, knownAgain int64 // the last is of the restored cluster
	held                    bool  // a laptop has it, so that a restore must not lose it
}

type edit struct {
	*event
	fact
	sure     bool // it was acknowledged, or outlived the kill that came first
	fellBack bool // it was unsent at a fallback
}

// A letter is one character that somebody tried to type.
type letter struct {
	c            rune
	in, out      fact
	by           string
	fellBack     bool // its deletion was unsent at a fallback
	tries        int  // imports that had no clear answer
	sure, killed bool // its insertion, and its deletion, must take effect in the end
	refused      bool
	undone       []*edit // its deletions that a kill overtook before they were acknowledged
}

// struckIn reports whether a laptop had deleted the letter before a view, since it last opened the manuscript, by an edit
// that was never acknowledged. Such a deletion shows at once, and only until the kill.
func (l *letter) struckIn(view *event) bool {
	return slices.ContainsFunc(l.undone, func(e *edit) bool { return e.Who == view.Who && e.Run == view.Run && e.Start < view.Start })
}

func (v *verdict) learn(f *fact, e *event) {
	if f.known = min(f.known, e.End); v.disaster.Start > 0 && e.Start > v.disaster.End {
		f.knownAgain = min(f.knownAgain, e.End)
	}
}

// must reports whether a reading has to reflect a fact.
func (v *verdict) must(f *fact, read *event) bool {
	switch {
	case !v.restored(read), f.known < v.disaster.Run, f.made > v.disaster.End, f.held && read.Start > v.recovery:
		return f.known < read.Start
	}
	return f.knownAgain < read.Start
}

// editsOf returns one laptop's edits to a manuscript, with what it was told of each.
func (v *verdict) editsOf(events []event, doc string, seen map[rune]bool) (edits []*edit) {
	unsaved := 0
	acked, kept := map[int64]uint64{}, map[uint64]*event{}
	for i := range events {
		switch e := &events[i]; {
		case e.Doc != doc:
		case e.Kind == "insert" || e.Kind == "delete" || e.Kind == "mark":
			edits = append(edits, &edit{event: e, fact: fact{e.Start, never, never, true}})
			if e.Kind == "insert" && seen[[]rune(e.Text)[0]] {
				acked[e.Run] = max(acked[e.Run], e.Action)
			}
		case e.Kind == "acked":
			acked[e.Run] = max(acked[e.Run], e.Action)
		case e.Kind == "notice" && e.Key == "fallback":
			for _, unsent := range edits[unsaved:] {
				unsent.fellBack = true
			}
		case e.Kind == "kept":
			if k := kept[e.Stamp.Replica]; k == nil || rank(e.Stamp, k.Stamp) > 0 {
				kept[e.Stamp.Replica] = e
			}
		case e.Kind == "saved":
			for ; unsaved < len(edits) && (edits[unsaved].Run < e.Run || edits[unsaved].Action <= e.Action); unsaved++ {
				edits[unsaved].known = e.Start
			}
		}
	}
	for _, e := range edits {
		k := kept[e.Stamp.Replica]
		if e.sure = e.Action <= acked[e.Run] || k != nil && rank(e.Stamp, k.Stamp) <= 0; e.sure {
			v.counts["edits: "+e.Kind]++
		} else {
			e.known = never
			v.counts["edits: unacknowledged at a kill"]++
		}
	}
	return edits
}

// judgeText checks every reading of a shared manuscript.
func (v *verdict) judgeText(doc string, versionReadings []event) {
	var readings, views, finals []*event
	sort := func(events []event) {
		for i := range events {
			switch e := &events[i]; {
			case e.Doc != doc:
			case e.Kind == "view":
				e.End, views = e.Start, append(views, e)
			case e.Kind == "final" && (e.ok() || e.Status == 0 && e.Note == ""):
				e.End, finals = max(e.End, e.Start), append(finals, e)
			case e.ok() && slices.Contains([]string{"export", "visit", "extract", "version"}, e.Kind):
				readings = append(readings, e)
			}
		}
	}
	sort(v.api)
	sort(versionReadings)
	for _, events := range v.laptops {
		sort(events)
	}
	if len(finals) < 2 {
		v.fail("the run is incomplete", &event{Doc: doc}, "%d final readings", len(finals))
		return
	}
	inTheEnd := map[rune]bool{}
	for _, c := range textOf(finals[0].Pieces) {
		inTheEnd[c] = true
	}
	var edits []*edit
	for _, who := range slices.Sorted(maps.Keys(v.laptops)) { // so that two judgements give the same examples
		edits = append(edits, v.editsOf(v.laptops[who], doc, inTheEnd)...)
	}
	var all []*letter
	letters := map[rune]*letter{}
	get := func(c rune) *letter {
		if letters[c] == nil {
			letters[c] = &letter{c: c, in: fact{never, never, never, false}, out: fact{never, never, never, false}}
			all = append(all, letters[c])
		}
		return letters[c]
	}
	lastChange, cuts := int64(0), uint32(0)
	for _, e := range edits {
		if cuts = max(cuts, e.Stamp.Cut); e.sure {
			lastChange = max(lastChange, e.made)
		}
		for _, c := range e.Text {
			if e.Kind == "insert" {
				l := get(c)
				l.in, l.by, l.sure = e.fact, e.Who, e.sure
			} else if e.Kind == "delete" && (e.sure || !exact(doc)) {
				l := get(c)
				l.out.made, l.out.known = min(l.out.made, e.made), min(l.out.known, e.known)
				l.fellBack = l.fellBack || e.fellBack
				l.killed, l.out.held = l.killed || e.sure, l.out.held || e.sure
			} else if e.Kind == "delete" {
				l := get(c)
				l.undone = append(l.undone, e)
			}
		}
	}
	v.counts["cuts"] += int(cuts)
	for i := range v.api {
		if e := &v.api[i]; e.Doc == doc && strings.HasPrefix(e.Kind, "import-") {
			l := get([]rune(e.Text)[0])
			f := &l.out
			if e.Kind == "import-insert" {
				f, l.by, l.refused = &l.in, "an import", !e.ok() && !e.unknown() && l.tries == 0
				if e.unknown() {
					l.tries++
				}
			}
			if e.ok() || e.unknown() {
				f.made = min(f.made, e.Start)
			}
			if e.ok() {
				v.learn(f, e)
			}
		}
	}
	// Whatever the service has shown to anybody is saved.
	shows := map[*event]map[rune]int{}
	for _, e := range slices.Concat(readings, views, finals) {
		shows[e] = map[rune]int{}
		for _, c := range textOf(e.Pieces) {
			if unique(c) {
				shows[e][c]++
				if l := get(c); e.Kind == "view" && l.by != e.Who && (!v.restored(e) || l.in.made > v.disaster.End) {
					l.in.known = min(l.in.known, e.End)
					l.in.held = l.in.held || e.Who == "laptop0" || e.Who == "laptop1"
				} else if e.Kind != "view" {
					v.learn(&l.in, e)
				}
			}
		}
	}
	for _, e := range readings {
		for _, l := range all {
			if l.out.made < e.End && v.must(&l.in, e) && shows[e][l.c] == 0 {
				v.learn(&l.out, e)
			}
		}
	}
	place, covers := replay(edits)
	for i, e := range slices.Concat(readings, views, finals) {
		v.counts["readings: "+e.Kind]++
		found, marked := map[string][]*letter{}, map[rune]int{}
		for _, p := range e.Pieces {
			for _, c := range p.Text {
				if strings.Contains(p.Format, "recovered") {
					marked[c]++
				}
			}
		}
		for _, l := range all {
			n, final, view := shows[e][l.c], e.Kind == "final", e.Kind == "view"
			rule := ""
			switch {
			case n > 1:
				rule = "a character is doubled"
			case n == 1 && l.refused:
				rule = "a refused import took effect"
			case n == 1 && l.in.made > e.End:
				rule = "a character that nobody had typed"
			case n == 1 && !view && (v.must(&l.out, e) || final && l.killed) && inTheEnd[l.c]:
				rule = "deleted text has come back for good"
			case n == 1 && !view && (v.must(&l.out, e) || final && l.killed):
				rule = "a reading has text whose deletion was confirmed before it began"
			case n == 1 && view && l.struckIn(e):
				rule = "a laptop does not show its own deletion"
			case n == 1 || l.out.made < e.End || view && l.struckIn(e):
			case view && l.by == e.Who && l.sure && l.in.made < e.Start:
				rule = "a laptop does not show its own acknowledged edit"
			case !view && (v.must(&l.in, e) || final && l.sure) && !inTheEnd[l.c] && l.out.made == never:
				rule = "an acknowledged or saved edit is lost"
			case !view && (v.must(&l.in, e) || final && l.sure):
				rule = "a reading lacks text that was confirmed before it began"
			}
			if rule != "" && l.tries > 0 && n > 0 {
				rule += " (a repeated import)"
			} else if rule != "" && n > 0 && (marked[l.c] >= max(1, n-1) || n-marked[l.c] == 1 && l.fellBack) {
				rule = "the fallback has doubled text, or brought it back, in the way that the documents admit"
			}
			if rule != "" {
				found[rule] = append(found[rule], l)
			}
		}
		for rule, ls := range found {
			l := ls[0]
			v.fail(rule, e, "%d, such as %U by %s: typed %s, saved by %s; deleted %s, saved by %s", len(ls), l.c, l.by,
				v.clock(l.in.made), v.clock(l.in.known), v.clock(l.out.made), v.clock(l.out.known))
		}
		if exact(doc) {
			v.judgeOrder(e, textOf(e.Pieces), place)
			if e.Kind == "final" || i%10 == 0 {
				v.counts["readings whose formatting was checked"]++
				v.judgeFormat(e, covers)
			}
		}
		if e.Kind == "final" && !slices.Equal(e.Pieces, finals[0].Pieces) {
			v.fail("replicas have diverged", e, "it differs from the service")
		}
	}
	for _, e := range edits {
		if exact(doc) && e.sure && e.Kind == "insert" && e.To != 0 {
			v.judgeOrder(e.event, e.Text+string(e.To), place)
		}
	}
	if v.disaster.Start == 0 && !slices.ContainsFunc(v.api, func(e event) bool { return e.Kind == "webhook" && e.Doc == doc && e.Start > lastChange }) {
		v.fail("a change had no webhook", &event{Doc: doc, Start: lastChange}, "")
	}
}

func (v *verdict) judgeOrder(e *event, s string, place map[rune]int) {
	last := 0
	for _, c := range s {
		if p, known := place[c]; known && p < last {
			v.fail("the order differs from the replay's", e, "at %U", c)
			return
		} else if known {
			last = p
		}
	}
}

// judgeFormat wants, for each character and key, the value of the highest mark that the reading must have, or of a higher one that it may have.
func (v *verdict) judgeFormat(e *event, covers map[rune][]*edit) {
	for _, p := range e.Pieces {
		has := map[string]string{}
		for mark := range strings.FieldsSeq(p.Format) {
			key, value, _ := strings.Cut(mark, "=")
			has[key] = value
		}
		for _, c := range p.Text {
			marks, sure := covers[c]
			if !sure && e.Kind == "view" {
				continue // it may be unacknowledged
			}
			fits, settled := map[string]bool{}, map[string]bool{}
			for _, m := range marks {
				if !settled[m.Key] && m.made < e.End {
					fits[m.Key] = fits[m.Key] || has[m.Key] == m.Text
					settled[m.Key] = e.Kind == "final" || e.Kind != "view" && v.must(&m.fact, e)
				}
			}
			for key := range has {
				settled[key] = true
			}
			for _, key := range slices.Sorted(maps.Keys(settled)) {
				if settled[key] && !fits[key] && e.Kind != "view" {
					v.fail("the formatting differs from the replay's", e, "%U has %s=%q", c, key, has[key])
					return
				}
			}
		}
	}
}

// calls returns the calls of a kind by their manuscript and key.
func (v *verdict) calls(kind string, key func(*event) string) map[string][]*event {
	all := map[string][]*event{}
	for i := range v.api {
		if e := &v.api[i]; e.Kind == kind && !strings.HasPrefix(e.Doc, "life") {
			all[e.Doc+" "+key(e)] = append(all[e.Doc+" "+key(e)], e)
		}
	}
	return all
}

func byKey(e *event) string  { return e.Key }
func byText(e *event) string { return e.Text }

func (v *verdict) each(kind string, f func(e *event)) {
	for _, events := range v.calls(kind, func(*event) string { return "" }) {
		for _, e := range events {
			f(e)
		}
	}
}

// judgeKept checks what a read says of a thing that is made once, and may then be erased.
func (v *verdict) judgeKept(what string, read *event, there bool, made *event, erased []*event) {
	v.counts["checks of a "+what]++
	if !there && v.binds(made, read) && !slices.ContainsFunc(erased, func(e *event) bool { return e.Start < read.End }) {
		v.fail("a confirmed "+what+" is missing", read, "%s %s, confirmed %s", made.Key, made.Text, v.clock(made.End))
	}
	if there && (made == nil || made.Start > read.End) {
		v.fail("a "+what+" that nobody made", read, "%s", read.Key)
	} else if there && slices.ContainsFunc(erased, func(e *event) bool { return v.binds(e, read) && made.ok() && made.End < e.Start }) {
		v.fail("an erased "+what+" is back", read, "%s %s", made.Key, made.Text)
	}
}

func first(events []*event) *event {
	if len(events) == 0 {
		return nil
	}
	return events[0]
}

// judgeVersions returns the text of each named version, as a reading that lasted as long as the call that made it.
func (v *verdict) judgeVersions() (readings []event) {
	saves := v.calls("save-version", byText)
	names := map[string]string{} // a restore may give an id out again
	id := func(e *event, id string) string { return fmt.Sprint(e.Doc, " ", id, " ", v.restored(e)) }
	name := func(e *event, key, name string) {
		if old := names[id(e, key)]; old != "" && old != name {
			v.fail("two versions have one id", e, "%s is %s and %s", key, old, name)
		}
		names[id(e, key)] = name
	}
	v.each("save-version", func(e *event) {
		if e.ok() {
			name(e, e.Key, e.Text)
		}
	})
	v.each("versions", func(e *event) {
		for _, entry := range e.List {
			key, n, _ := strings.Cut(entry, "=")
			name(e, key, n)
		}
	})
	erases := v.calls("erase-version", func(e *event) string { // it means the version that had the id when it was sent
		return names[id(&event{Doc: e.Doc, End: e.Start}, e.Key)]
	})
	v.each("versions", func(e *event) {
		listed := map[string]bool{}
		for _, entry := range e.List {
			_, n, _ := strings.Cut(entry, "=")
			if listed[e.Doc+" "+n] {
				v.fail("one call made two versions", e, "%s", n)
			}
			listed[e.Doc+" "+n] = true
		}
		for key, save := range saves {
			if e.ok() && save[0].Doc == e.Doc {
				v.judgeKept("version", e, listed[key], save[0], erases[key])
			}
		}
	})
	texts := map[string][]piece{}
	v.each("read-version", func(e *event) {
		key := e.Doc + " " + names[id(e, e.Key)]
		save := first(saves[key])
		if save != nil && (e.ok() || e.Status == 404) {
			v.judgeKept("version", e, e.ok(), save, erases[key])
		}
		if old, read := texts[key]; save == nil || !e.ok() {
		} else if read && !slices.Equal(old, e.Pieces) {
			v.fail("a version has changed", e, "%s", key)
		} else if texts[key] = e.Pieces; !read {
			r := *save
			if r.Kind, r.Status, r.Pieces = "version", 200, e.Pieces; !save.ok() {
				r.End = e.End
			}
			readings = append(readings, r)
		}
	})
	return readings
}

const revocationLag = 5 * second // openapi.yaml; operating.md says 2 s

func (v *verdict) judgeRest() {
	puts, deletes := v.calls("put-image", byKey), v.calls("delete-image", byKey)
	v.each("get-image", func(e *event) {
		if key := e.Doc + " " + e.Key; e.Text != "" {
			v.fail("an image has the wrong bytes", e, "%s", e.Key)
		} else if e.ok() || e.Status == 404 {
			v.judgeKept("stored image", e, e.ok(), first(puts[key]), deletes[key])
		}
	})
	revoked := v.calls("revoke", byKey)
	v.each("revocations", func(e *event) {
		for _, r := range revoked {
			if e.ok() {
				v.judgeKept("revocation", e, slices.Contains(e.List, r[0].Key), r[0], nil)
			}
		}
	})
	v.each("revoked-export", func(e *event) {
		if r := first(revoked[" "+e.Key]); e.ok() && v.binds(r, e) && e.Start > r.End+revocationLag {
			v.fail("a revoked token was served", e, "%s, %.1f s after its revocation", e.Text, float64(e.Start-r.End)/1e6)
		}
	})
	typed := map[string]int64{}
	for who, events := range v.laptops {
		for i := range events {
			switch e := &events[i]; e.Kind {
			case "insert":
				typed[e.Doc+e.Text[:4]] = e.Start
			case "notice":
				if v.counts["notices: "+e.Key]++; (!v.retiring || exact(e.Doc) || e.Key != "fallback") && !v.awaitsBackup(e) {
					v.fail("a laptop had a notice: "+e.Key, e, "%s", e.Note)
				}
			case "refused":
				v.fail("a local edit was refused", e, "%s", e.Note)
			case "stuck":
				v.fail("stuck", e, "%s %s", who, e.Note)
			case "leave":
				if v.counts["leaves"]++; e.Note != "" && !v.awaitsBackup(e) {
					v.fail("a laptop could not leave", e, "%s", e.Note)
				}
			}
		}
	}
	v.each("revoked-watch", func(e *event) {
		e.End = e.Start
		if r := first(revoked[" "+e.Key]); v.binds(r, e) {
			latest := int64(0)
			for _, c := range e.Text {
				latest = max(latest, typed[e.Doc+string(c)])
			}
			if latest > r.End+revocationLag {
				v.fail("a revoked token was served", e, "it got text that was typed %.1f s after its revocation", float64(latest-r.End)/1e6)
			}
		}
	})
	secrets := v.calls("secret", byText)
	v.each("disks", func(e *event) {
		for _, s := range secrets {
			v.counts["secrets: "+s[0].Key]++
			if at := slices.IndexFunc(e.List, func(found string) bool { return strings.HasPrefix(found, s[0].Text) }); at >= 0 && s[0].Key == "kept" {
				v.counts["secrets: kept, and found on a disk"]++
			} else if at >= 0 {
				v.fail("still on a disk after twice the erase time: "+s[0].Key, s[0], "%s, at %s", e.List[at], v.clock(e.Start))
			}
		}
	})
	v.each("list", func(e *event) {
		if want := map[string]int{"doc": exactDocs, "words": wordDocs}[e.Doc]; e.ok() && len(e.List) != want {
			v.fail("a list is wrong", e, "%v", e.List)
		}
	})
	expected := map[string][]int{"import-insert": {412}, "import-delete": {412}, "read-version": {404}, "erase-version": {404}, "get-image": {404},
		"revoked-export": {401}, "story-step": {404, 412}, "retire": {404}}
	if v.disaster.Start > 0 {
		expected["cut"] = []int{409}
	}
	for i := range v.api {
		switch e := &v.api[i]; {
		case e.Kind == "fault" || e.Kind == "disaster":
			v.counts["faults: "+map[bool]string{true: e.Key, false: "disaster, " + e.Text}[e.Kind == "fault"]]++
		case e.Kind == "stuck" || e.Kind == "crash":
			v.fail(e.Kind, e, "%.1500s", e.Note)
		case e.Kind == "story":
			if v.counts["stories"]++; e.Note != "" {
				v.fail("a story has ended wrongly: "+e.Key, e, "%s", e.Note)
			}
		case e.Kind == "exit":
			v.counts["processes that exited by themselves"]++
		case e.Kind == "webhook":
			v.counts["webhooks"]++
		case e.End > 0 && e.Kind != "revoked-watch" && e.Kind != "nodes":
			v.counts["calls"]++
			v.counts[fmt.Sprint("calls: ", e.Kind, map[bool]string{true: ", no clear answer"}[e.unknown()])]++
			if strings.HasPrefix(e.Doc, "life") && (e.Status == 404 || e.Status == 409) {
				continue
			}
			if !e.ok() && e.Status != 0 && e.Status != 503 && !slices.Contains(expected[e.Kind], e.Status) {
				v.fail(fmt.Sprint("an answer that cannot be right: ", e.Kind, " ", e.Status), e, "%s", e.Note)
			}
		}
	}
}

func judge(r *run, docs ...string) *verdict {
	v := &verdict{run: r, wrong: map[string][]string{}, counts: map[string]int{}, zero: r.api[0].Start, recovery: never}
	for _, e := range r.api {
		switch e.Kind {
		case "disaster":
			v.disaster = e
		case "recovered":
			v.recovery = e.End
		case "retire":
			v.retiring = true
		case "archive":
			v.hasArchive = true
		}
	}
	versions := v.judgeVersions()
	for _, doc := range docs {
		v.judgeText(doc, versions)
	}
	v.judgeRest()
	v.judgeLives()
	return v
}

// judgeRun prints a verdict, and returns the exit status.
func judgeRun(dir string) int {
	r := loadRun(dir)
	hasFields := slices.ContainsFunc(r.api, func(e event) bool { return e.Kind == "fields" })
	var v *verdict
	if hasFields {
		v = judgeFields(r, fieldBooks...)
	} else {
		v = judge(r, "doc0", "doc1", "doc2", "doc3", "words0", "words1")
	}
	for _, key := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Printf("%8d %s\n", v.counts[key], key)
	}
	for _, rule := range slices.Sorted(maps.Keys(v.wrong)) {
		fmt.Printf("VIOLATION %s: %d\n", rule, len(v.wrong[rule]))
		for _, example := range v.wrong[rule][:min(3, len(v.wrong[rule]))] {
			fmt.Println("    ", example)
		}
	}
	missed := 0
	if !hasFields && v.disaster.Start == 0 && os.Getenv("NO_PLANTS") == "" {
		missed = plant(r)
	}
	log.Printf("%s: %d kinds of violation; %d planted errors missed", dir, len(v.wrong), missed)
	return min(1, len(v.wrong)+missed)
}

// show prints the events that match, in order, with times as the verdict gives them.
func show(dir, pattern string) {
	r := loadRun(dir)
	v, all := verdict{zero: r.api[0].Start}, slices.Concat(append(slices.Collect(maps.Values(r.laptops)), r.api)...)
	slices.SortStableFunc(all, func(a, b event) int { return int(a.Start - b.Start) })
	wanted := regexp.MustCompile(pattern)
	for _, e := range all {
		line := fmt.Sprintf("%s %s %s %s %s %d %s %+.12q %+.12q %v %.200s", v.clock(e.Start), v.clock(e.End), e.Kind, e.Doc, e.Who, e.Status, e.Key, e.Text,
			textOf(e.Pieces), e.List[:min(5, len(e.List))], strings.TrimSpace(e.Note))
		if wanted.MatchString(line) {
			fmt.Println(line)
		}
	}
}

// awaitsBackup reports whether a leaver was rightly told to keep its copy: there is no archive, and the book has changed since the last backup.
func (v *verdict) awaitsBackup(told *event) bool {
	if v.hasArchive || !strings.HasSuffix(told.Note, "its last backup is too old, so this copy is kept until the next") {
		return false
	}
	if !slices.ContainsFunc(v.api, func(e event) bool { return e.Kind == "backup" && e.Start < max(told.Start, told.End) }) {
		return false // with no backup there is no restore
	}
	var backedUp int64
	for _, e := range v.api {
		if e.Kind == "backup" && e.ok() && e.End < told.Start {
			backedUp = max(backedUp, e.Start)
		}
	}
	isNewer := func(e event) bool {
		return e.Doc == told.Doc && slices.Contains([]string{"insert", "delete", "mark"}, e.Kind) && e.Start > backedUp && e.Start < max(told.Start, told.End)
	}
	for _, events := range v.laptops {
		if slices.ContainsFunc(events, isNewer) {
			return true
		}
	}
	return false
}
