# RE10: one busy partition kept every place for cuts

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** While one writer kept 24 books of one partition busy, another partition's deleted text was not erased
for two minutes, under `--erase-within 6s`.

**Cause.** A place that came free went at once to the same partition, and within it to the same few manuscripts.

**Fix.** A partition may always have one place in each lane, and its manuscripts queue for them. One that has waited
five minutes is listed as stuck. Letting overdue manuscripts in first was not built, since the busy ones are overdue too.

**Cost.** A node can have one more cut under way for each of its partitions. The cores that cuts use are limited as before.

**Test.** `TestOnePartitionDoesNotKeepEveryPlaceForCuts` in `client`. A fast machine can pass it without the fix, so
`TestAPartitionIsCutThoughAnotherHoldsEveryPlace` has the store hold the other cuts, and fails without it on any machine.

**Attacked.** By reading, for a place that is never given back: a reload, a lost partition, an abandoned job. None was found.
