package manuscript

const (
	MinBacklog    = minBacklog
	ShortcutCrowd = shortcutCrowd
)

// HeldBytes returns how much waits for its turn.
func (t *Table) HeldBytes() int { return t.held }

// HasShortcut reports whether a manuscript has one.
func (t *Table) HasShortcut(name string) bool {
	return t.node.Env.Now() < t.manuscripts[name].catchUp.shortcutEnds
}
