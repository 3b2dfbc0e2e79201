//go:build linux

package audit

// Versions and images: once the service has confirmed one, it must read the same after any faults.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	goimage "image"
	"image/png"
	"slices"
	"strings"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

// keepsakes are all that the service has confirmed so far.
type keepsakes struct {
	troublemaker
	rounds int
	all    []keepsake
}

// A keepsake is what a GET of some path must answer.
type keepsake struct {
	path string
	want []byte
}

func decode(answer []byte, into any) { sure(json.Unmarshal(answer, into)) }

func (k *keepsakes) collect(docs []string, done func() bool) {
	for !done() && k.rounds < 30 { // which is well within the limits on automatic versions
		k.linger()
		k.round(docs)
	}
}

func (k *keepsakes) round(docs []string) {
	k.rounds++
	doc := docs[k.IntN(len(docs))]
	k.namedVersion(doc)
	picture := k.picture()
	k.api("PUT", imagePath(doc, picture), string(picture))
	k.all = append(k.all, keepsake{imagePath(doc, picture), picture})
	k.automaticVersion()
}

func versionPath(doc string, id int) string {
	return fmt.Sprint(pathOf(doc), "/versions/", id, "/content?format=delta")
}

func imagePath(doc string, picture []byte) string {
	return fmt.Sprintf("%s/images/%x", pathOf(doc), sha256.Sum256(picture))
}

// namedVersion saves one of a manuscript that laptops are typing in. The checker compares it with the replay.
func (k *keepsakes) namedVersion(doc string) {
	e := Event{What: "version", Doc: doc, T: now()}
	var version struct{ ID int }
	decode(k.api("POST", pathOf(doc)+"/versions", fmt.Sprintf(`{"name":"round %d"}`, k.rounds)), &version)
	e.Until = now()
	content := k.api("GET", versionPath(doc, version.ID), "")
	e.Shows = exported(content)
	k.rec.add(e)
	k.all = append(k.all, keepsake{versionPath(doc, version.ID), content})
}

// automaticVersion has a laptop delete a whole manuscript. As soon as that is saved, a version must have the text.
func (k *keepsakes) automaticVersion() {
	const doc, length = "shredded", 500
	text := noise(k.Rand, length)
	l := k.guest("shredder", client.Options{Token: k.admin})
	sure(l.synced(doc).Insert(0, text))
	sure(l.synced(doc).Delete(0, length))
	l.synced(doc)
	sure(l.Close())

	ids := k.versions(doc)
	k.probe("versions after so many large deletions", len(ids), fmt.Sprint(k.rounds))
	if len(ids) > 0 {
		path := versionPath(doc, ids[0])
		content := k.api("GET", path, "")
		k.probe("the newest version has what was deleted", textOf(exported(content)) == text, "true")
		k.all = append(k.all, keepsake{path, content})
	}
}

// picture returns a PNG file of up to about 1 MB that does not compress.
func (k *keepsakes) picture() []byte {
	side := 8 << k.IntN(8)
	gray := goimage.NewGray(goimage.Rect(0, 0, side, side))
	for i := range gray.Pix {
		gray.Pix[i] = byte(k.Uint32())
	}
	var file bytes.Buffer
	sure(png.Encode(&file, gray))
	return file.Bytes()
}

// laptopImage has a laptop put an image in a manuscript, and then closes that laptop. The function that it returns
// opens it again after a restore that has lost both, and demands that they come back.
func (k *keepsakes) laptopImage(doc string) (comeBack func()) {
	picture, options := k.picture(), client.Options{Token: k.admin}
	l := k.guest("photographer", options)
	m := l.synced(doc)
	src := must(m.AddImage(picture))
	sure(m.Insert(0, "\ufffc"))
	sure(m.Mark(0, 1, delta.Attribute{Type: "atom", Value: `"image"`}))
	sure(m.Mark(0, 1, delta.Attribute{Type: "atom.src", Value: asJSON(src)}))
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	k.probe("saving an image", m.WaitSaved(ctx), "<nil>")
	l.synced(doc)
	sure(l.Close())
	return func() {
		l := k.guest("photographer", options)
		l.synced(doc)
		k.probe("the image's place in the text", asJSON(k.export(doc)), ".*"+src+".*")
		k.probe("the lost image", bytes.Equal(k.api("GET", imagePath(doc, picture), ""), picture), "true")
		k.probe("the notices of its laptop", l.notices.Load(), "0")
		sure(l.Close())
	}
}

func (k *keepsakes) verify() {
	for _, kept := range k.all {
		status, got := k.as(k.admin, "GET", kept.path, "")
		k.probe("the status of "+kept.path+", and whether it is unchanged", fmt.Sprint(status, slices.Equal(got, kept.want)), "200 true")
	}
}

// A memoir is deleted by one laptop during a recovery, and then another's state is adopted under that deletion.
// The automatic version from before the deletion must outlast both that and the next cut.
type memoir struct {
	*auditor
	author, vandal *guest
}

var memoirText = strings.Repeat("Let it stand. ", 20)

func (g *auditor) prepareMemoir() *memoir {
	m := &memoir{g, g.guest("author", client.Options{Token: g.admin}), g.guest("vandal", client.Options{Token: g.admin})}
	sure(m.author.synced("memoir").Insert(0, memoirText))
	m.author.synced("memoir")
	m.vandal.synced("memoir")
	m.vandal.SetOffline(true)
	return m
}

// writeOn is called after the backup.
func (m *memoir) writeOn() {
	sure(m.author.synced("memoir").Insert(0, "Lost. "))
	m.author.synced("memoir")
	m.author.SetOffline(true)
}

func (m *memoir) deleteAndAdopt() {
	sure(m.vandal.synced("memoir").Delete(0, len(memoirText)))
	m.vandal.synced("memoir")
	m.hasVersion("during a recovery")
	m.probe("the memoir after an adoption", m.author.synced("memoir").Text(), "Lost. ")
	m.hasVersion("after an adoption")
}

func (m *memoir) finish() {
	m.api("POST", pathOf("memoir")+"/cut", "")
	m.hasVersion("after the recovery and a cut")
	sure(errors.Join(m.author.Close(), m.vandal.Close()))
}

func (m *memoir) hasVersion(when string) {
	has := slices.ContainsFunc(m.versions("memoir"), func(id int) bool {
		return strings.Contains(textOf(exported(m.api("GET", versionPath("memoir", id), ""))), memoirText)
	})
	m.probe("a version has the deleted memoir "+when, has, "true")
}

// versions lists a manuscript's, newest first.
func (g *auditor) versions(doc string) (ids []int) {
	var list struct{ Versions []struct{ ID int } }
	decode(g.api("GET", pathOf(doc)+"/versions", ""), &list)
	for _, v := range list.Versions {
		ids = append(ids, v.ID)
	}
	return ids
}
