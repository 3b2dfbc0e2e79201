package engine

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/stetsync/stet/delta"
)

// A page may have the laptop keep a preview: how it draws the start of the text. The next page can show that before any
// engine has loaded, but only if the checkpoint has its seal. The commit that changes those words takes the seal away.
// So no preview lacks an edit that the laptop has acknowledged, whenever that was killed. See web/src/kept.ts.

// A seal says which text a preview shows.
type seal struct {
	Length int
	Sum    string
}

func sealOf(shown delta.Delta) seal {
	sum := sha256.Sum256(shown.AppendJSON(nil))
	return seal{shown.Len(), hex.EncodeToString(sum[:])}
}

// A previewRequest has the start of a page's text, and its drawing of that.
type previewRequest struct {
	Shown   delta.Delta
	Drawing string
}

type preview struct {
	seal     *seal // nil if there is no preview
	inDoubt  bool  // the start of the text may have changed since it was compared with that
	unstored []byte
}

// keepPreview takes a page's preview, unless the text has changed meanwhile. The page then draws another.
func (m *manuscript) keepPreview(r previewRequest) {
	now := m.laptop.Doc().Range(0, r.Shown.Len())
	if len(now) == 0 || !now.Equal(r.Shown) {
		return
	}
	s := sealOf(now)
	m.preview = preview{seal: &s, unstored: marshal(map[string]string{"sum": s.Sum, "drawing": r.Drawing})}
	m.checkpointDue = true
}

// note spares a keystroke further on the comparison.
func (p *preview) note(patch delta.Delta) {
	if first := patch[0]; p.seal != nil && (first.Retain < p.seal.Length || len(first.Attributes) > 0) {
		p.inDoubt = true
	}
}

// storePreview has the preview written or erased, and returns the seal for the checkpoint that must follow at once.
func (m *manuscript) storePreview() *seal {
	p := &m.preview
	isFollowed := len(m.attached) > 0
	if p.seal != nil && (p.inDoubt || !isFollowed) && sealOf(m.laptop.Doc().Range(0, p.seal.Length)) != *p.seal {
		*p = preview{}
		m.engine.host.Keep(m.name, "preview", 0, nil)
	} else if p.unstored != nil {
		m.engine.host.Keep(m.name, "preview", 0, p.unstored)
	}
	p.inDoubt, p.unstored = false, nil
	return p.seal
}
