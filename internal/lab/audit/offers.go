//go:build linux

package audit

// Offers that must be refused, and change nothing. Each is an honest laptop's, taken off the wire and altered.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stetsync/stet/client"
)

const (
	refusalOfferFirst = 15
	adopted           = "refusal 9" // AskAgain
	notAdopted        = "refusal 16"
	notMergedYet      = "the manuscript cannot be merged just now" // an AskAgain too: a cut has overtaken the merge
)

// A forgery has two manuscripts, each with one word in the backup and one that only its laptop has.
// The offer for the first is altered during the recovery. That for the second is held back until it has ended.
type forgery struct {
	*auditor
	token  string
	laptop *guest

	mu   sync.Mutex
	said map[string]map[byte][]byte // by manuscript, the laptop's last message of each kind
}

var forged = []string{"safe", "late"}

func (g *auditor) prepareForgery() *forgery {
	f := &forgery{auditor: g, token: g.token("fay", "--write", "*"), said: map[string]map[byte][]byte{}}
	docs := map[uint64]string{} // by channel
	g.intercept.Store("fay", func(message []byte) (swallow bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		frames(message, func(channel, kind uint64, r *reader) {
			if kind == frameOpen {
				docs[channel] = string(r.b)
				if f.said[docs[channel]] == nil {
					f.said[docs[channel]] = map[byte][]byte{}
				}
			} else if kind == frameData && f.said[docs[channel]][msgOffer] == nil {
				f.said[docs[channel]][r.b[0]] = r.b
			}
			swallow = swallow || kind == frameData && r.b[0] == msgOffer
		})
		return swallow
	})
	f.laptop = g.guest("fay", client.Options{Servers: []string{g.tap("fay", g.Servers[0].HTTP)}, Token: f.token})
	f.write("kept")
	return f
}

func (f *forgery) write(word string) {
	for _, doc := range forged {
		sure(f.laptop.synced(doc).Insert(0, word))
		f.laptop.synced(doc)
	}
}

// writeOn is called after the backup.
func (f *forgery) writeOn() {
	f.write("lost ")
	f.laptop.SetOffline(true)
}

// overheard returns what the laptop said about a manuscript, once that includes an offer.
func (f *forgery) overheard(doc string) (hello, ask, offer []byte) {
	f.expect("an offer of "+doc, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		hello, ask, offer = f.said[doc][msgHello], f.said[doc][msgAsk], f.said[doc][msgOffer]
		return offer != nil
	})
	return hello, ask, offer
}

func (f *forgery) attempt() {
	f.laptop.SetOffline(false)
	f.overheard("late")
	hello, ask, offer := f.overheard("safe")
	f.laptop.SetOffline(true)

	f.refuseForgeries("safe", hello, ask, offer)
	f.probe("an adoption after those offers", bytes.Contains(f.api("GET", pathOf("safe")+"/recovery", ""), []byte(`"adopted":1`)), "false")

	f.probe("the offer as it was made", f.offer(f.token, "safe", hello, ask, offer), adopted)
	f.probe("the text after that", textOf(f.export("safe")), "lost kept")
	f.probe("the same offer again", f.offer(f.token, "safe", hello, nil, offer), notAdopted+"|"+adopted)
	f.probe("the text after that", textOf(f.export("safe")), "lost kept")
}

// refuseForgeries alters an offer in each way, and makes it with each token that may not. The text must stay as it is.
func (f *forgery) refuseForgeries(doc string, hello, ask, offer []byte) {
	r := &reader{offer[1:]}
	index, _ := r.uint(), r.uint()
	mac := len(offer) - len(r.b)
	r = &reader{offer[1:]}
	r.offerHead()
	snapshot := len(offer) - len(r.b)
	flipped := func(at int) []byte {
		b := slices.Clone(offer)
		b[at] ^= 1
		return b
	}
	resummed := flipped(len(offer) - 10) // in its text, which has a checksum of its own
	body := resummed[snapshot : len(offer)-4]
	binary.LittleEndian.PutUint32(resummed[len(offer)-4:], crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	further := slices.Concat([]byte{msgOffer}, binary.AppendUvarint(nil, index+1), offer[1+len(binary.AppendUvarint(nil, index)):])

	for what, altered := range map[string][]byte{
		"a wrong MAC":                    flipped(mac),
		"no MAC":                         slices.Concat(offer[:mac], make([]byte, macSize), offer[mac+macSize:]),
		"a later position than its MAC":  further,
		"a damaged ledger":               flipped(snapshot + 8),
		"a damaged text":                 flipped(len(offer) - 10),
		"a damaged text with a good sum": resummed,
	} {
		f.probe("an offer of "+doc+" with "+what, f.offer(f.token, doc, hello, ask, altered), notAdopted)
	}
	reader, stranger := f.auditor.token("fay", "--read", "*"), f.auditor.token("fay", "--write", "other")
	f.probe("a reader's offer", f.offer(reader, doc, hello, ask, offer), "refusal 5")
	f.probe("a reader's offer with no ask", f.offer(reader, doc, hello, nil, offer), "refusal 5")
	commenter := f.auditor.token("fay", "--comment", "*")
	f.probe("a commenter's offer", f.offer(commenter, doc, hello, nil, offer), "refusal 5")
	f.probe("an offer from a writer of another manuscript", f.offer(stranger, doc, hello, ask, offer), "refusal 5")
	f.probe("an offer under another manuscript's name", f.offer(stranger, "other", hello, ask, offer), notAdopted)
	f.probe("the text after those offers", textOf(f.export(doc)), "kept")
}

func (f *forgery) attemptLate() {
	f.api("POST", pathOf("late")+"/cut", "") // which shows that its owner has heard of the end
	hello, _, offer := f.overheard("late")
	f.refuseForgeries("late", hello, nil, offer)
	for range 2 { // a true state is merged, once, and not adopted
		f.probe("an offer after the recovery", f.offer(f.token, "late", hello, nil, offer), notAdopted)
		f.probe("the text after that", textOf(f.export("late")), "lost kept")
	}
	sure(f.laptop.Close())
}

// offer makes one, and names the refusal that ends it. Like a laptop, it tries again if a merge must wait.
func (f *forgery) offer(token, doc string, hello, ask, offer []byte) (got string) {
	eventually(func() bool {
		got = f.offerOnce(token, doc, hello, ask, offer)
		return got != notMergedYet
	})
	return got
}

// offerOnce makes it on a new connection, after an ask if there is one.
func (f *forgery) offerOnce(token, doc string, hello, ask, offer []byte) (got string) {
	c := must(dial(f.Servers[0].HTTP))
	defer c.Close()
	first := offer
	if ask != nil {
		first = ask
	}
	c.WriteMessage(websocket.BinaryMessage, opening(token, doc, hello, first))
	c.SetReadDeadline(time.Now().Add(patience))
	for got == "" {
		_, answer, err := c.ReadMessage()
		if err != nil {
			return err.Error()
		}
		frames(answer, func(_, _ uint64, r *reader) {
			switch {
			case got != "" || len(r.b) < 2 || r.b[0] != msgRefusal:
			case r.b[1] == refusalOfferFirst:
				c.WriteMessage(websocket.BinaryMessage, frame(1, frameData, offer))
			case bytes.Contains(r.b, []byte(notMergedYet)):
				got = notMergedYet
			default:
				got = fmt.Sprint("refusal ", r.b[1])
			}
		})
	}
	return got
}
