//go:build linux

package audit

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// An office makes what no laptop could bring back: imports, versions and images, their deletions, and revocations. It records
// each as a "deed" that gives some things a state.
type office struct {
	*auditor
	things sync.Map // each *thing, by its name
	closed atomic.Bool
	clerks sync.WaitGroup
}

// A thing is what a GET of a path answers to a token.
type thing struct{ name, path, token string }

const (
	absent  = "404"
	revoked = "401"
)

// stateOf sums up the answer to a GET. An export counts by its text alone.
func stateOf(content string) string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(content))) }

// A dossier is a manuscript on which one clerk works. It is put aside after a call with no clear answer.
type dossier struct {
	doc, text string
	content   *thing
	enclosed  []*thing // its versions and images
}

func (g *auditor) openOffice(clerks uint64) *office {
	o := &office{auditor: g}
	for i := range clerks {
		c := &clerk{office: o, t: g.draw(50 + i), name: fmt.Sprint("file", i, "-")}
		o.clerks.Go(func() {
			for ; !o.closed.Load(); time.Sleep(time.Duration(c.t.IntN(200)) * time.Millisecond) {
				c.work()
			}
		})
	}
	return o
}

func (o *office) close() {
	o.closed.Store(true)
	o.clerks.Wait()
}

// takeStock records the state of every thing.
func (o *office) takeStock() {
	var all errgroup.Group
	all.SetLimit(8)
	for _, value := range o.things.Range {
		all.Go(func() error {
			it := value.(*thing)
			status, answer := o.as(it.token, "GET", it.path, "")
			state := fmt.Sprint(status)
			if status == 200 && strings.Contains(it.path, "/content") {
				state = stateOf(textOf(exported(answer)))
			} else if status == 200 {
				state = stateOf(string(answer))
			}
			o.rec.add(Event{What: "found", Text: it.name, Got: state})
			return nil
		})
	}
	sure(all.Wait())
}

type clerk struct {
	*office
	t        troublemaker
	name     string
	opened   int
	dossiers []*dossier
}

// attempt makes a call once. Its deed has an Until only if the service has confirmed it.
func (c *clerk) attempt(kind, method, path, body string) (deed Event, answer []byte) {
	deed = Event{What: "deed", Got: kind, T: now()}
	status, header, answer := callWithHeader(method, c.Servers[c.t.IntN(3)].HTTP, path, c.admin, body)
	if c.probe(method+" "+path, status, `0|20[014]|503`); status/100 == 2 {
		deed.Until, deed.Archived = now(), header.Get("Stet-Archived") != "false"
	}
	return deed, answer
}

// record says that a deed gives some things a state, and reports whether it was confirmed.
func (c *clerk) record(deed Event, state string, things ...*thing) bool {
	for _, it := range things {
		c.things.Store(it.name, it)
		deed.Text, deed.Want = it.name, state
		c.rec.add(deed)
	}
	return deed.Until != 0
}

func (c *clerk) at(path string) *thing { return &thing{path, path, c.admin} }

func (c *clerk) work() {
	if len(c.dossiers) == 0 || c.t.IntN(10) == 0 {
		c.opened++
		d := &dossier{doc: fmt.Sprint(c.name, c.opened)}
		d.content = c.at(exportPath(d.doc))
		if deed, _ := c.attempt("new manuscript", "PUT", pathOf(d.doc), ""); c.record(deed, stateOf(""), d.content) && c.importFile(d) {
			c.dossiers = append(c.dossiers, d)
		}
		return
	}
	jobs := []func(*dossier) bool{c.importFile, c.importFile, c.importFile, c.importFile, c.saveVersion, c.saveVersion, c.saveVersion,
		c.putImage, c.putImage, c.putImage, c.erase, c.erase, c.revoke, c.revoke, c.deleteAll}
	if i := c.t.IntN(len(c.dossiers)); !jobs[c.t.IntN(len(jobs))](c.dossiers[i]) {
		c.dossiers = append(c.dossiers[:i], c.dossiers[i+1:]...)
	}
}

func (c *clerk) importFile(d *dossier) bool {
	d.text = noise(c.t.Rand, 1+c.t.IntN(40)) + "\n" + d.text
	deed, _ := c.attempt("import", "PUT", importPath(d.doc), asJSON([]Piece{{Insert: d.text}}))
	return c.record(deed, stateOf(d.text), d.content)
}

func (c *clerk) saveVersion(d *dossier) bool {
	deed, answer := c.attempt("version", "POST", pathOf(d.doc)+"/versions", fmt.Sprintf(`{"name":"draft %d"}`, now()))
	if deed.Until == 0 {
		return false
	}
	var version struct{ ID int }
	decode(answer, &version)
	it := c.at(versionPath(d.doc, version.ID))
	d.enclosed = append(d.enclosed, it)
	return c.record(deed, stateOf(d.text), it)
}

func (c *clerk) putImage(d *dossier) bool {
	picture := (&keepsakes{troublemaker: c.t}).picture()
	it := c.at(imagePath(d.doc, picture))
	d.enclosed = append(d.enclosed, it)
	deed, _ := c.attempt("image", "PUT", it.path, string(picture))
	return c.record(deed, stateOf(string(picture)), it)
}

// erase removes the oldest version or image.
func (c *clerk) erase(d *dossier) bool {
	if len(d.enclosed) == 0 {
		return true
	}
	it := d.enclosed[0]
	d.enclosed = d.enclosed[1:]
	path, _, _ := strings.Cut(it.path, "/content")
	deed, _ := c.attempt("erasure", "DELETE", path, "")
	return c.record(deed, absent, it)
}

func (c *clerk) deleteAll(d *dossier) bool {
	deed, _ := c.attempt("deletion", "DELETE", pathOf(d.doc), "")
	c.record(deed, absent, append(d.enclosed, d.content)...)
	return false
}

// revoke shares a manuscript, and revokes the link. Its thing is an image that does not exist, so it is absent while the link works.
func (c *clerk) revoke(d *dossier) bool {
	sharing, answer := c.attempt("link", "POST", pathOf(d.doc)+"/share", `{"level":"read"}`)
	if sharing.Until != 0 {
		var link struct{ Token, ID string }
		decode(answer, &link)
		deed, _ := c.attempt("revocation", "POST", "/v1/revocations", asJSON(map[string]string{"id": link.ID}))
		c.record(deed, revoked, &thing{"link " + link.ID, imagePath(d.doc, nil), link.Token})
	}
	return true
}
