# A second reading of the fixes of 1.3

Testers who had written none of the fixes read the changed tests, and then tried to break the fixes on the built programs, with 1.2 to compare against.

## What the fixes broke

Each of these passed the fix's own cases and tests. The usual cause was a new rule that reached further than its bug: a size, a tie between paragraphs, or a mark taken for a deleted thread's.

| part | found | mended | open |
| --- | --- | --- | --- |
| the editing rules | 14 | QD1, QD3, QD4, QD6, QD7, QD9, QD10, QD12 | QD2, QD5, QD8, QD11, QD13, QD14 |
| the clients | 6 | QF1 | QF2 to QF6 |
| files and access | 5 | | QG1 to QG5 |

## Tests that became weaker

| test | why | now |
| --- | --- | --- |
| `TestRevivedWordsSeldomStray` | It excused every word that strayed. | Strict again; see [QD14](bugs/QD14-revived-words-stray.md). |
| `TestAllThatCanBeUndone…` | It allowed any Hide. | Strict again. |
| the referee of `suggestions.test.ts` | It trusts the product's `tiedGroups`. | Still weaker. |
| `TestAComparisonAccountsForBothReadings…` | It trusts the product's groups, so QG1 passes. | Still weaker. |
| the audit's reading of tabs | It excuses any U+2060. | Still weaker. |
| `synced.test.ts` | It counts syncs, where it wanted one before each acknowledgement. | [Strict again](loosened-checks.md). |
| `everythingInWord` | It has no tracked row with untracked text. | A test of its own has one. |
| the tests of a drill beside an idle cluster | None gives `--take-over` while the old cluster runs. | `TestAMistakenTakeOver…` does. |
| `TestEncryptionHidesNames…` | A plain generation now stays for `--erase-within`, which the test sets to 0. | The test keeps the setting. The wait remains. |

The fixes of the archive and the cluster have hardly been tried in this way: one upgrade of a lone node with an archive, five kills and a restore lost nothing.
