# Release 1.4

**The problem.** This release changes much of what is stored, and many hands have edited the manual. Users need to know that their data opens, that their programs run, and what to change.

## The numbers

Since c815019e, the format has gone from 5 to 6, the sync protocol from 5 to 6, and the node protocol from 3 to 4. One commit, e48a4c07, raised all three.

## The new samples

The four Go samples of 1.3 would have held nothing that is new in 1.4. So `past.zip` is a fifth, which is opened from its directory, its archive and its backup.

| it has | the maker fails unless | a later build must |
| --- | --- | --- |
| a graft | a thin laptop has been sent one | open that laptop offline, and bring up to date another that missed it, with no fallback |
| a dropped move | there are fewer slots than moves | read the text |
| a book in the trash | | refuse it, and bring it back |
| authors, before and after a cut, and the setting | | name them, though it is started with no flag |
| an hourly version | | list and read it |
| a small edit's receipt | | count it. A repeat cannot be tried, since its key lasts an hour |
| a kept reading with a patch, in `browser.json` | the checkpoint counts both | open from it while the engine is held back, and merge a key |

An hourly version needs two hours of the clock. Waiting would make a release take up to an hour, and the real program's clock cannot be set. So that sample goes on from 1.3's lone node, which also makes it one of an upgraded store.

The tests took every sample's client for one that must be refused. A client that speaks today's protocol must now sync its edits. `earlier_releases_test.go` builds releases from their commits, so it gets 1.4 only once that has one.

## What earlier releases stored

These cover 29e7528, e42997f6, 52faf358 and c815019e, unless a row says otherwise.

| stored | shown by |
| --- | --- |
| a lone node, and a cluster | `TestSamplesOfEveryRelease`; `TestUpgradingFromEarlierReleases`, with each release's real programs; from 1.1, `TestSamplesOfRestoredClusters` |
| backups | the same; the last has an encrypted one |
| archives, which 1.2 brought | `TestSamplesWithAnArchive` |
| Go laptops with unsent edits | all of those, and `TestUnsentEditsOfEarlierReleasesFollowAMoveAndAnUndo` |
| Node laptops and browsers with unsent edits | `web/test/upgrade.test.ts`; from 1.2, `upgrade-suggestions.test.ts` |
| exported files | `TestFilesThatEarlierReleasesExportedStillImport` for 1.0 and 1.1, and the HTML in `archived.zip` |

**The gap** was that no test imported the Markdown or Word of 1.2 and 1.3, and none merged a file of 1.0 against the store that exported it. `TestUpgradingFromEarlierReleases` now does both for all four. It found no fault.

## The programs of 1.3's documents

Each was taken from c815019e, and run once against b46439c4.

| what | how | result |
| --- | --- | --- |
| the guide's projects, the README's example, `examples/react` and `examples/checker` | `make test-guide`, with the old pages | pass |
| the guide's ProseMirror page | in Chromium, under Vite | passes |
| its other snippets | under Node, with their free variables filled in. Tiptap's `suggestAs` was left out | pass |
| the tutorial, and `examples/sync` | two tabs of Chromium | pass; `stet stat` has one more column, which the tutorial now shows |
| the commands of operating, features and disasters | three store nodes and a server with TLS, a fourth added and removed, and the archive restored. Directories stood for S3 | all succeed |
| every command's `--help` | compared | all 41 commands and their flags remain, with the same defaults |
| `go doc` of the six public packages | compared | **six declarations differ,** in `text`, `blocks` and `threads`; none in `client` |

The changelog lacked those six, and now has their steps. It also lacked steps for 503, the bounded presence, the question of `stet delete`, the trash's webhook, the editor's file names, and memory.
And its steps were those of 1.2, which say that the old backup is set aside. Only one of format 3 is, so they now say to keep it elsewhere.

The commands of sign-in and hooks need a provider and a backend, and were only compared by their flags.

## Installing

`make installs` passed its six cases, and `make release` built its six binaries and the package. In a fresh clone, `make run` printed a link that opened the editor signed in, and the tutorial above was run on it.
It had a network of its own, for the default port, so `make web` had fetched the npm packages first. `make test` was not run in that clone.

## The manual

Apart from the results, `docs/` went from 22,374 words to about 21,470, though the glossary gained 320 and the sizing 100. No fact was dropped.
Cold pins, leave records and unasked offers went to [package `protocol`](../internal/protocol/README.md), the repairs of a tree to [`blocks`](../blocks/README.md), and selections and plugins to [the binding](../web/src/prosemirror/README.md).

The sizing is an estimate from [one run at a quarter of the full size](the-last-run-at-full-size.md), which was not reached. Its servers had 4.8 cores for each 10,000 laptops, and were 61% busy.
Its store nodes had 3.2, and were 84% busy, so the manual asks for 5. That figure has not been run.
