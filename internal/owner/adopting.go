package owner

import "errors"

// This file has the jobs that take up the states which laptops have offered. The adoption itself is one commit; see adopt.go.

func (o *Owner) startAdoption() *Job {
	var file File
	j, f, base := new(Job), o.nextOffer(), o.base
	j.run = func(w Workshop) (err error) {
		if file, err = w.ReadFile(); err != nil {
			return err
		}
		return f.prepareIn(w, file)
	}
	j.done = func(_ uint64, err error) error {
		switch {
		case errors.Is(err, ErrTooHeavy):
			o.park(f, err)
		case err != nil:
		case o.divergesFrom(file, base):
			return ErrDiverged
		case o.provesLoss(f):
			return ErrLoss
		default:
			wasMerging := f.isMerging()
			if j.Adopted = o.adopt(f); f.isMerging() && !wasMerging {
				j.WhyMerging = f.merge.why.Reason
			}
		}
		return err
	}
	return j
}

// prepareIn reads what prepare needs, and runs it once there is memory.
func (f *offer) prepareIn(w Workshop, file File) (err error) {
	f.past = file.Past
	if f.bases, err = w.Bases(); err != nil {
		return err
	}
	release, err := w.ReserveForOffer(f.memory, file.StoredLog)
	if err != nil {
		return err
	}
	defer release()
	// An offer that makes this panic stays marked as unsound, and is turned down.
	_, _ = w.Compute(func() error { f.prepare(file.StoredLog); return nil })
	if state, subject := f.unmerged(); state != nil {
		return w.KeepUnmerged(*state, subject)
	}
	return nil
}

// startKeepingBase returns the job that stores the state that was last merged. If the owner dies before that, the
// same changes may be merged again, which adds nothing unless somebody has changed those paragraphs meanwhile.
func (o *Owner) startKeepingBase() *Job {
	base := o.merged
	return &Job{
		run: func(w Workshop) error { return w.KeepBase(*base) },
		done: func(_ uint64, err error) error {
			if err == nil {
				o.merged = nil
			}
			return err
		},
	}
}
