# AU9: two overlapping discards erased every version

**Found by** the outside audit of 1.0, on real processes.

**How it showed.** Two `restore --discard` both got 200, and the named versions were gone. Overlapping a DELETE instead, the
versions outlived it.

**Cause.** Versions were judged by the index of the last Erase, which a discard also logs. So the API marked them, reset, and
unmarked them, in three steps that others could come between.

**Fix.** Nothing is judged by that index any more. The job that seals a real deletion clears the versions, and the name cannot be
made again until then. A discard clears nothing. A writer of versions checks, between reading their log and its conditional
append, that the file has no later Erase; clearing always moves that log. The ledger's format could not record the last real
deletion, since laptops of 1.0 compute it too.

**Test.** `TestTwoDiscardsKeepTheVersions` and `TestVersionsDoNotOutliveTheirManuscript`, in internal/e2e;
`TestAVersionThatIsSavedLateIsNotTheNextManuscripts`, in internal/api.

**Cost.** Each deleted name keeps a record of some 30 bytes. A discard is refused while the manuscript's owner is of 1.0.

**Attacked.** An owner of 1.0 that took over during a discard would have erased the versions (BV6), and what 1.0 leaves was no longer
swept (BV5, FJ1). The rule for writers missed the bases (BV7). With a real owner of 1.0, a discard is refused and changes no text.
