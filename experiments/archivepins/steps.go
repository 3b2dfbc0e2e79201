package archivepins

// next calls step with every world that can follow this one.
func (w world) next(r rules, step func(what string, after world)) {
	try := func(possible bool, what string, change func(*world)) {
		if after := w; possible {
			change(&after)
			step(what, after)
		}
	}
	l := w.ledger
	try(l.edited != l.newest, "edit", func(w *world) { w.ledger.edited = l.newest })
	try(!w.recovering && l.newest < maxCuts, "cut", func(w *world) { w.cut(r) })
	try(!r.on(cutSeesMarks) && w.stale == 0, "a Cut looks at the marks", func(w *world) { w.stale = w.live })
	try(!l.left && !w.recovering, "the laptop catches up", func(w *world) { w.ledger.pin, w.offers = l.newest, l.newest })
	try(!l.left && !w.recovering, "its Leave is logged", func(w *world) { w.ledger.left = true })

	for i := range w.shippers {
		w.ship(r, i, try)
	}
	for i, m := range w.inFlight {
		try(m.mark != 0, "a manifest arrives late", func(w *world) { w.arrive(r, m); w.inFlight[i] = manifest{} })
	}
	try(w.shippers[0].phase != idle, "the leader changes", func(w *world) { w.shippers = [2]shipper{{}, w.shippers[0]} })

	try(!w.restored && w.lastMark < maxMarks, "all disks are lost, and the archive is restored", (*world).restore)
	try(w.recovering && !w.adopted && w.lost.newest > l.newest, "the furthest state is adopted", func(w *world) { w.adopt(r) })
	try(w.recovering, "the recovery ends", func(w *world) { w.recovering, w.lost = false, ledger{} })
}

// ship has the steps of one shipper. Only the leader's can write to the log, but either can read and upload.
func (w world) ship(r rules, i int, try func(bool, string, func(*world))) {
	s, leads := w.shippers[i], i == 0
	set := func(w *world, p phase) { w.shippers[i].phase = p }
	mayBegin := leads && w.lastMark < maxMarks && w.sealed.mark == 0
	try(mayBegin && s.phase == idle && !r.on(markFirst), "read", func(w *world) { w.shippers[i] = shipper{readSoon, 0, w.ledger} })
	try(mayBegin && s.phase <= readSoon, "mark", func(w *world) {
		w.mark(r)
		w.shippers[i].mark = w.lastMark
		set(w, map[phase]phase{idle: marked, readSoon: read}[s.phase])
	})

	isReading := s.phase == marked || s.phase == pinned
	trusts := !r.on(repin) || !r.on(checkBytes) && s.phase == pinned
	try(isReading && (trusts || w.ledger.isPinned(s.mark)), "read", func(w *world) { w.shippers[i] = shipper{read, s.mark, w.ledger} })
	try(isReading && !w.ledger.isPinned(s.mark) && w.live.has(s.mark), "pin again", func(w *world) {
		w.ledger.rows[s.mark] = w.ledger.newest
		set(w, pinned)
	})

	try(s.phase == read && (leads || !r.on(fenced) || !r.on(sealFirst)), "seal, and send the manifest", func(w *world) {
		if r.on(sealFirst) {
			w.sealed = manifest{s.mark, s.bytes}
		}
		set(w, sent)
	})
	try(leads && s.phase == idle && w.sealed.mark != 0, "send the sealed manifest again", func(w *world) {
		w.shippers[i] = shipper{sent, w.sealed.mark, w.sealed.bytes}
	})
	try(s.phase == sent, "the manifest is stored, and that is logged", func(w *world) {
		w.arrive(r, manifest{s.mark, s.bytes})
		if leads {
			w.confirm(s.mark)
		}
		w.shippers[i] = shipper{}
	})
	for slot, m := range w.inFlight {
		try(s.phase == sent && m.mark == 0, "the manifest gets no answer", func(w *world) {
			w.inFlight[slot], w.shippers[i] = manifest{s.mark, s.bytes}, shipper{}
		})
	}
	try(s.phase != idle, "the pass fails", func(w *world) { w.shippers[i] = shipper{} })
	try(leads && w.sealed.mark != 0 && !r.on(releaseOnReply), "a pass is taken to be complete", func(w *world) { w.confirm(w.sealed.mark) })
}

// mark begins a pass. One that was never sealed can never be published, so its mark goes.
func (w *world) mark(r rules) {
	if r.on(sealFirst) {
		w.live &= 1<<(w.complete+1) - 1
	}
	w.lastMark++
	w.live = w.live.with(w.lastMark)
}

// restore starts a generation, whose first manifest is what was restored. What the lost cluster still uploads is not in it.
// Marks are numbered on, where the real ones name their generation.
func (w *world) restore() {
	mark, l := w.lastMark+1, w.archive.bytes
	l.pin, l.left = none, false // its pin is today's business, and is covered by offers until now
	*w = world{
		ledger: l, lastMark: mark, live: set(0).with(mark), complete: mark, archive: manifest{mark, l},
		offers: none, restored: true, recovering: true, lost: w.ledger,
	}
}

// adopt replaces the newest cut, as a Cut does. The state's own rows are of the lost log's marks, and mean nothing here.
func (w *world) adopt(r rules) {
	if r.on(adoptSeesMarks) {
		w.ledger.recordMarks(w.live)
	}
	w.ledger.newest, w.ledger.kept, w.ledger.edited = w.lost.newest, w.lost.kept, w.lost.edited
	w.adopted = true
}

// settle lets all go well from here on, with no more edits. It returns how many cuts it takes until no cut is kept that
// costs anything, or -1 if that does not happen.
func (w world) settle(r rules) int {
	w.recovering = false
	for cuts := range 10 {
		// Two passes end, and their marks take the lowest numbers, so that the model's few are enough.
		w.live, w.complete = 1, 0
		w.ledger.recordMarks(0)
		if !w.ledger.left {
			w.ledger.pin = w.ledger.newest
		}
		released := w.ledger.kept &^ w.needed(r).with(w.ledger.newest)
		if costly := set(1)<<(w.ledger.edited+1) - 1; released&costly == 0 {
			return cuts
		}
		w.cut(r)
	}
	return -1
}
