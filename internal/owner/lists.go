package owner

// An audience of thousands comes and goes all at once, as when a server dies. So a session knows its place in each list that can be
// so long, and nothing searches one. They keep no order.

func placeOf(s *Session) *int { return &s.place }

func enlist(list *[]*Session, s *Session, place func(*Session) *int) {
	*place(s) = len(*list)
	*list = append(*list, s)
}

func isListed(list []*Session, s *Session, place func(*Session) *int) bool {
	i := *place(s)
	return i < len(list) && list[i] == s
}

// delist does nothing if the session is not there.
func delist(list *[]*Session, s *Session, place func(*Session) *int) {
	if all, i := *list, *place(s); isListed(all, s, place) {
		last := len(all) - 1
		all[i], *place(all[last]) = all[last], i
		all[last], *list = nil, all[:last]
	}
}
