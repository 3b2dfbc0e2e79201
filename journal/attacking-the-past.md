# Attacking the past

**The question.** Small edits, the feed, revert, the trash, authors and hourly versions were built in one hour. Do they hold when a reader who wrote none of them uses
the real programs as a publisher's backend would?

## The test that failed

The revert's row of `TestACallThatIsCutOffAtAnyWriteAndRepeatedIsMadeOnce` was reported as a flake. It failed 10 times of 10, so it can hardly have been run before it landed.

The product was right. The test allows two outcomes: the call comes before a co-editor's typing, or after it. But a row's fixture was made at its first use. So in the second reference
the import came after the typing too, and overwrote it. In the true second order, the co-editor types just where the revert would put words back, and the revert skips those and says so.
Both references now make the fixture first. The row's co-editor also changes a reverted word back, since a revert that was made twice would otherwise not show.

## What was wrong

| found | cause | now |
| --- | --- | --- |
| A call that met the trash got a plain "there is no manuscript", if an untrash followed at once. A backend would drop a living book. The checker of promises saw 3 in 1,200 refusals. | The reason came from a second look. | It comes from the ledger or the refusal that the call met. The new test failed at once before. |
| A chunk that ends in half of a surrogate pair, or a body in Latin-1, put U+FFFD into the book, and was `applied`. | JSON's decoder mends it silently, as Go's encoder does. | 400, unless the quote has that character. |
| Words after the prefix `"d\n"`, where `d` ends a table's row, added a column. | The format `text` shows a cell's end as an empty line. | `unsupported` |
| U+FFFC in `replace` made an inline node of no type, which no quote can remove. | A program echoes what `text` shows for an image. | `unsupported` |
| A second JSON value in a body was ignored. | | 400, for every call |
| `stet edit` refused a file with a byte order mark, and never said what was wrong with a file. | | It reads it, and says. |
| `no_section` was missing from `openapi.yaml`, and `revert` from the guide. | | |

These held: a warm state after a revocation, the trash and a reused name; an old link on a reused name, also in the feed; offsets with emoji; another's stream; sections with slashes, emoji or no title;
a section that is imported over its book (428); bodies of 3 MB; bad cursors; copies out of a backup, an archive and a backup's trash; `stet.download` of 32 books with odd names at four levels of access;
and a laptop that leaves a book in the trash, and writes in it again later.

Across a real full hour, `at` was exact. Tokens that read or suggest could not reach that version by a list, its id, a comparison, an import's base or a copy.

## Erasure

`go test ./internal/e2e -run ErasedPast -erase-history -await-hour -v` uses three stores, two servers and an archive, with `--erase-within 8s`. Words are typed, suggested, named in a version, replaced by an import,
reverted and trashed, while a laptop stays away. Then they are deleted, and all versions are erased. Records are compressed, so the search is also for pieces of those that held the words, and must first find them.

| | before | after |
| --- | --- | --- |
| named and automatic versions | in 3 files and 2 objects | in none after 9 s |
| with an hourly one, across a real hour | in 3 files and 1 object | in none after 6 s |

It can wait an hour for the clock, so CI does not run it.

## How much a revert brings back

The book is 300 paragraphs of Newton's *Opticks*. After a bad import, single words are inserted in random paragraphs. Each of those was there once after the revert.

| the bad import | later words | places skipped | paragraphs as before |
| --- | --: | --: | --: |
| lacks the second half | 19 | 0 | 300 |
| shuffles the paragraphs | 20; 144 | 34; 34 | 300, in whatever order |
| has "teh" for each "the" | 17; 146 | 5; 18 | 295; 282 |
| is another text | 0 | 0 | 300 |
| **is another text** | **1**; 20 | 17; 28 | **132**; 124 |

The last row is poor (TH2). Between unrelated texts the comparison found 1,634 changes, and the one word met three that had 140,591 of the 235,378 characters. A revert gives up whole changes.
Parting a change at paragraphs is a change to every merge, and was not tried so late. Until then, restore the version and type the word again.

## A bare import cannot be reverted later

Its result is not stored (TH3), since that would double the versions of a program that overwrites a book. `with_version` shows the price. For 24 overwrites of 323,000 characters, with typing between them:

| | versions | bytes |
| --- | --: | --: |
| bare | 23 | 76,532 |
| with the result | 47 | 82,183 |

So the bytes are no reason, and it should be the default. It is one condition in `keepBody`, but renumbers the versions that programs, tests and the release's samples count on. It was left.

## The aims

| aim | verdict |
| --- | --- |
| 1. Labels | `TestEachLetterHasTheLabelOfItsInsertion` |
| 2. The same snapshots and bytes | `TestWithNothingKeptAFileHasOnlyItsText`, and `TestSnapshotsAreTheSameWhateverIsKept`, which was missing. It has no faults. |
| 3. `at` | `TestTheTextOfEveryFullHourIsKeptThroughCutsCrashesAndRestores`, `TestHourlyVersionsAreForWritersAndGoWithAllVersions` |
| 4. Repeats; warm and cold | the test of repeated calls; `TestWarmAndColdAnswersAreEqualThroughCutsRestoresAndReusedNames` |
| 5. Verdicts | `TestRejectingSuggestionsGivesTheOldTextAndAcceptingThemTheNew`, `web/test/small-edits.test.ts`. Neither has faults. |
| 6. The trash | `TestTimeInTheTrashIsTimeOffline`, `TestTheTrashErasesABookWhollyOrNotAtAll`. A laptop that leaves keeps its pin (TH1): it cannot release it there, and waiting would hang `Leave` for 30 days. |
| 7. Revert | `TestARevertKeepsAllLaterTypingAndDeletions`; its faults are in the test of repeated calls |
| 8. The feed | `TestAFollowerOfTheFeedEndsWithEachLastRevision` |
| A row for each call, among grants and repeats | Holds. Each table has a test that it lacks none. |
| A word in 20 ms, or 150 with an archive; a chapter in 20 | Holds: [5.5, 104 and 3.8](small-edits.md). |
| 1,000 edits a second | **Met only evenly;** see below. |
| Each call timed four ways on three sizes | **In part.** A word, authors and the trash are. Revert and the copy from a backup are timed only through the command, and streams only through HTTP. |
| With both off, bytes and a cut's time are unchanged | Holds; see below. |
| Erasure | Holds; see above. |
| All comes back from a backup and the archive | Holds for a restore. A *copy* out of a backup has no authors or anchors (TH3). |
| `openapi.yaml`, both clients and the guide have every call | Holds, but for the operator's copy from a backup, which is in no client. |
| The editor, `stet.download`, the example, metrics, the README and the page on disasters | All are there. Offline, only the books that the laptop holds are listed. |

`bench/features -only library -sizes usual -archive=false`, with 100 books, on 32 quiet virtual EPYC cores at 7662b129. There were two runs. An edit took 2.1 to 2.7 ms of processor time, and the server 461 to 503 MB.

| | edits a second | p50, ms | p99, ms |
| --- | --: | --: | --: |
| evenly | 1,178; 1,150 | 43; 44 | 222; 225 |
| unevenly | 860; 829 | 25; 27 | 852; 870 |

So cores were not all that was missing. One book's calls take turns, and [each is four commits](small-edits.md#many-books).

`bench/cut -marks history -pins plain -window typing,version -cuts 10`, in ms of processor time. The two commits ran side by side on three shared cores, three times.

| | 476850d3 | with the past, turned off | stored kB, in both |
| --- | --- | --- | --- |
| a cut after typing | 44, 50, 49 | 48, 33, 46 | 246, and 168 at rest |
| one that keeps a version | 164, 156, 151 | 164, 149, 164 | 259, and 175 at rest |

## Flakes

The new tests of the API, the command and the archive ran in 164 processes, five or nine at a time on three cores, while one after another was paused for up to 3 s.
A seventh were under the race detector. Each test ran 25 to 115 times, and none failed. The slowest took 33 s. The browser's tests were not repeated.

## Are the changed tests as strict?

| change | verdict |
| --- | --- |
| Rows in the tables of grants, repeats and `openapi.yaml`; a trash and an untrash in the test of webhooks | They only add. The revert's row was wrong, as above. |
| `TestNoPartOfARequestIsIgnored` sends `when` for `at` | As strict. `at` exists now, and with history off another test wants its 409. |
| The test of repeats types only in a book that is in use | As strict. Only the new rows leave one in the trash, and the state that is compared has grown. |
| The marks come off YK1, YK2 and a story of YK3 | Stricter. The assertions are the same; YK2's loop has only moved into a helper. |
| The case TR5, with `start` and `end` for `from` and `to` | As strict. It asks that no guessed parameter is ignored. As written it fails only on `from=1&to=3`, which is now obeyed: of two paragraphs it gives the first, with `Stet-Range: 0-11`. With the unknown names no call gets 200. |
