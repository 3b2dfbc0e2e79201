# The last checks of 1.3

All were run at 63bb1ecc, after the last fix to the product, with new seeds and on a busy machine. The audits were run by a tester who wrote none of the fixes.

| check | size | verdict |
| --- | --- | --- |
| An outside checker, with faults, and restores from an archive and from a backup (seed 9127) | 340,752 edits, 36,083 calls, 176 faults | passed |
| `make chaos SEED=9127` | 711,574 edits | nothing lost, wrong or doubled |
| `make word` | | passed |
| `make audit SEED=91271` | 370,392 edits, 153 faults | **failed** with one complaint about grants |
| `stetlab audit --cold --web web --seed 91273` | 739,879 edits, 379 faults | no violation, but it **failed** its own test: 31 of 32 planted errors were caught |

**The complaint about grants** is the judge's. A restored laptop confirmed its held cut again, as the protocol allows, but a second Grant had cleared the judge's note of that.
With `regranted[e.Laptop] = regranted[e.Laptop] || held[e.Laptop] == cut` in `internal/lab/audit/check.go`, the same record passes and all 20 planted errors are caught.
That loosens a judge and has had no second reader, so it is not in.

**The error that was missed** is a tab's text in the wrong place. Its five tries probably hit letters that the rule exempts. That is not confirmed.

**The tests of small servers** in `make test-slow` failed once, at a load of 200 on 32 cores: one server died as in [KN124](bugs/KN124-a-small-server-died-in-an-export.md), and one call ran out of time. They pass on a quiet machine.

**Still without a test that shows them:** QZ6, the rest of QZ2, KN108, KN110, KN125, KN127, KN148, KN149 and NS10.

## After the fixes of clocks, inline nodes and thaws

The outside checker's run of faults, with the seed 905, **failed** twice with "a mover's letter is lost". The second record was traced. One writer deleted a paragraph, undid that and redid it, while a
co-editor's cut hid most of it. So the redo showed only two letters going, and the judge did not count it as deleting the rest, which stayed deleted after the co-editor's paste.
By that reading the text is as its last deleter asked. Nobody else has read that record, and the judge is unchanged.

The tester of the core measured stored size with one laptop away at 1.58 times the floor, where the documents say 1.55. Two of its upgrades each lost one link, probably by 1.2's EG7. Neither was followed up.
