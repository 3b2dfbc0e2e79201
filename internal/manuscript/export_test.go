package manuscript

const (
	MinBacklog    = minBacklog
	ShortcutCrowd = shortcutCrowd
)

// HeldBytes returns how much waits for its turn.
func (t *Table) HeldBytes() int { return t.held }
