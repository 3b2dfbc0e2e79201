# SY15, EN8: a forged offer stopped co-editors' edits

**Found by** the outside reviewer of 1.0's sync and recovery.

**How it showed.** A text with the last era, or an era that its ledger lacked, made honest laptops refuse edits or fall back for
ever.

**Cause.** The ledger and the text were checked apart.

**Fix.** The text must have the attested ledger's cuts, its highest era, and each member's last tick. Under a MAC of 1.0, cuts and
eras are bounded by the attested index.

**Tests.** `TestAForgedStateDoesNoMoreThanEditsCould`, `TestAnOfferedClockCannotStopOthersWriting`,
`TestRandomForgedTextsKeepNobodyOutAndStopNobody`.

**Cost.** None.
