# Tidying for 1.4

**The problem.** A review of the design at c815019e listed words that misled, code to delete, and packages with several jobs. Since then the
source had grown by about 22,000 lines. The tidying came last, while bugs were being mended all over the tree. So the rule was to make only
changes that a tool can prove, and to change no behaviour and no stored byte.

## The renames

[Readable code](readable-code.md#the-renames-of-14) lists them: 1,468 uses of identifiers, in 224 files.

They were made in one pass by a script on `go/types`, which could be run again on each new state of the tree. Three checks followed.

| check | result |
| --- | --- |
| Each of the module's 762,383 identifiers resolves to the same declaration before and after | The first try failed: `maxTrails` had become `maxRecent`, which `text` already had. The last has no difference. |
| Each renamed exported field was read, for reflection | One was decoded from JSON by its name, in `catalog`. Renamed without a tag, it would have compiled, and read every record of backups as one of format 3. It now has the tag. |
| The simulator's hashes, for seeds 1 to 15 in each of four settings: plain, archive with imports, Raft, and cold pins with moves | All 60 are the same at e0a927f2 and cbc5221e. |

Some of the review's words were not taken.

| word | what was done | why |
| --- | --- | --- |
| *shelf*, *thaw* | Kept | The manual and the glossary teach them, and each has one meaning. *Shelf* is also in the public package `text`. |
| a laptop's *trail* | Kept | The design, the protocol and the glossary teach it, and the other types of that name in Go are renamed. *Tail* already means the entries that a file lacks. |
| *knock* | *challenge*, not *probe* | In `archive`, a probe is the object by which nodes tell places apart. The stored object is still named `knock`. |
| *doze* | `skipTicks`, not *idle* | `manuscript.idle` exists, and means something else. |
| `MarkPin` | Kept | It is the entry's name in [the protocol](../docs/protocol.md). |

## The layers

The map stated an order for only nine packages, and nothing checked it. Now its tables order all of the product's, and `TestNoImportRunsUpwards`
reads them. So the map cannot go stale: a package that it lacks fails the test too. A second list, inside the test, would have drifted from it.
The test parses imports, and does not ask `go list`, so that it sees the files for WebAssembly and other systems.

One folder was out of place. `backup/repository` imported `archive`, which imports `backup`. It is now `internal/repository`, above both.

## Dead and doubled code

| search | found |
| --- | --- |
| `deadcode -test` | Three functions. Two are public, and WebAssembly calls the third. |
| Declarations and fields under `internal/` that nothing reads, which staticcheck misses if they are exported or written | `State.SnapshotSmall`, now deleted. The rest are keys of maps, serve an interface or JSON, or belong to WebAssembly. No timer or queue of a replaced design showed. |
| TypeScript exports whose name occurs once | None |
| Runs of eight lines that were written again since c815019e | Outside tests and experiments: two static pages, two lists of imports, and 13 lines of one shape in a laptop for loads. They stay. |

## The review's deletions

| what | outcome |
| --- | --- |
| Six private rigs in `testdata/cases` | **Four are deleted, 783 lines:** no case used them any more. `NS-lib` stays with the open bug NS6. |
| The laptops, judge and restore of `lab/chaos`, 1,434 lines | Left. `check.go` alone has ten rules, and none may go until a second reader has found it in the audit. That comparison was not made. These laptops also serve the runs with real power cuts, which the audit cannot do; see [one runner](one-runner.md). |
| Two lines for returning laptops, and the cached snapshots | Left, not tried. `admit.go` paces sessions across a partition, by the clock. `returns.go` gathers one manuscript's cold edits for a graft. One queue would be a new policy, which needs the measurements of returns again. |
| `archive/peers.go` | Left, not tried. The manual tells operators to move an archive by restarting nodes with new flags, and this file is what makes that safe. A command in its place would break those steps. |
| `suggestions/dropped.ts` | Left, not tried. Six modules import it, and it decides how books of 1.0 and 1.1 read. Hiding that text in the engine changes the offsets that pages see. |
| Two S3 libraries | Left, not tried. AWS's only finds the settings and credentials, and MinIO's makes every request. So keeping AWS's means writing the requests again, with other retries and checksums. |

## The review's splits

For each package, the type checker counted the private names that would have to be exported, and the names that the rest uses in return.
Since both are above 0, each move would also make a cycle of imports.

| what | lines | private names that it uses | its names that the rest uses | outcome |
| --- | --: | --: | --: | --- |
| `text`: `shelf*.go`, `cell*.go` | 5,052 | 355 | 12 | Left. `text` is public, so the engine would first have to move behind a wrapper. |
| `text`: `mend*.go` | 1,190 | 172 | 10 | Left, likewise |
| `replica`: the mends | 1,756 | 38 | 17 | Left. It is the nearest, and needs an interface to `Manuscript`. |
| `replica`: `fallback.go`, `crowded.go` | 575 | 68 | 20 | Left |

- **`cmd/stet/restore.go`** is now three files: the command, its source, and the rules for taking an archive over.
- **The worker's `engine.go`** has lost the manuscript's half. Its one flat `request` stays: typed messages would change the decoding, in nine files.
- **`view/step.go`** has lost its formats.
- **`repository`** has moved, but its object store is not a package of its own.
- **`store.Map`,** in place of a number of partitions, was not built.
- **Four files still have over 550 lines.** `convert/read_html.go` is one reader. `manuscript.ts` and `binding.ts` are each one class with private fields, which no
  move can divide. `lab/calls/judge.go` divides cleanly into the text's rules and the rest, but it was being changed at the time.
