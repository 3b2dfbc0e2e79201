package text

// Era returns the highest era that the log holds under the current cut.
func (d *Doc) Era() uint32 { return d.clock.highest.Era }
