package text

// An author that sets or removes a comment by its name has to know whether the text shows one of that name. So from the
// first time that it asks, the state counts the visible characters that each attr wins on.

// shows reports whether an attr wins on any visible character.
func (s *state) shows(id uint32) bool {
	if s.visibleCounts == nil {
		s.visibleCounts = s.countVisible()
	}
	return s.visibleCounts[id] > 0
}

// countVisible counts by format, and hands each format's count down to the subtrees that it is made of.
func (s *state) countVisible() []int {
	showing := make([]int, len(s.attrs))
	characters := make([]uint32, len(s.nodes))
	for r := range s.all() {
		if r.visible() {
			characters[r.format] += r.length
		}
	}
	for f := format(len(s.nodes) - 1); f > 0; f-- { // a node is made after its children
		if n := &s.nodes[f]; characters[f] > 0 {
			characters[n.left] += characters[f]
			characters[n.right] += characters[f]
			if s.summary(f).shows {
				showing[n.attr] += int(characters[f])
			}
		}
	}
	return showing
}

// addVisible records that n more visible characters have the format. If that has very many marks it drops the counts
// instead, so that the cost falls on the next local comment, and not on every edit that arrives.
func (s *state) addVisible(f format, n int) {
	if f == 0 || s.visibleCounts == nil {
		return
	}
	if s.summary(f).writes > UsualMarkLimit {
		s.visibleCounts = nil
		return
	}
	for _, id := range s.winners(make([]uint32, 0, 8), f) {
		s.visibleCounts[id] += n
	}
}

// moveVisible records that n visible characters have changed format, for an attr's key alone.
func (s *state) moveVisible(from, to format, attr uint32, n int) {
	if from == to || s.visibleCounts == nil {
		return
	}
	if w := s.winner(from, attr); w != nil && !w.removal {
		s.visibleCounts[w.attr] -= n
	}
	if w := s.winner(to, attr); !w.removal {
		s.visibleCounts[w.attr] += n
	}
}
