package manuscript

const (
	MinBacklog    = minBacklog
	ShortcutFrom  = shortcutFrom
	ShortcutCrowd = shortcutCrowd
)

// HeldBytes returns how much waits for its turn.
func (t *Table) HeldBytes() int { return t.held }

// HasShortcut reports whether a manuscript has one.
func (t *Table) HasShortcut(name string) bool { return t.manuscripts[name].owner.Shortcut.Base > 0 }
