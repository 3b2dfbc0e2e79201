# The journal

Each entry is one decision: the problem, what was tried, the numbers, and what failed. Entries are history, so their paths,
commands and terms are those of their day. [The design](../docs/design.md) says what is true now.

To start, read [why each compaction rule is safe](compaction-rules.md), [recovery by adoption](recovery-by-adoption.md) and
[the Raft store](raft-store.md).

[bugs/](bugs/) has a page for each bug that was found in 1.0, or in the fixes since.

## Text and compaction

| entry | question | replaced by |
| --- | --- | --- |
| [Compaction rules](compaction-rules.md) | Why is each rule safe? | |
| [`settled` or `pinned`](settled-or-pinned.md) | Keep everything since the oldest pin, or only what the pins need? | |
| [Early rewriting](early-rewriting.md) | Why not move a mark's ends at the cut? | |
| [Roots](roots.md) | Do retention roots grow without bound? | |
| [What a pin costs](what-a-pin-costs.md) | Where do an absent laptop's bytes go? | |
| [Expiring pins](expiring-pins.md) | What about visitors who never return? | |
| [Eras](eras.md) | How do passages written apart stay whole? | |
| [The data structure](engine-data-structure.md) | How does the engine find a character? | |
| [The encoding](engine-encoding.md) | How are snapshots laid out and compressed? | in part, [what a pin costs](what-a-pin-costs.md) |
| [Cuts without a pause](cuts-without-a-pause.md) | How does typing go on during a cut? | |
| [Views](views.md) | How do a page's edits, its cursor and its undo follow text that moves? | |
| [Verdicts as Hides](verdicts-as-hides.md) | What replaced the mark `dropped`, who converts the stored ones, and what is a suggested move? | |
| [Work in proportion](work-in-proportion.md) | Can a few bytes cost a replica seconds? | |
| [Moves in the engine](moves-in-the-engine.md) | How are moves, Hides and Keeps held, read and bounded? | |
| [Dropping moves](dropping-moves.md) | When can a slot go, and who can tell? | |
| [Erasing wording](erasing-wording.md) | How are a deleted note's words erased, and brought back? | |
| [What Hides cost](what-hides-cost.md) | What does an exact undo add while laptops are away? | |
| [Cold layers](cold-layers.md) | How does the service store many pins, exactly, with moves and Hides? | |
| [Dividing the shelf](dividing-the-shelf.md) | What do a cut and a return touch, and what do blocks cost? | |
| [Thin laptops](thin-laptops.md) | How does a laptop do without the pins of those that are away, and still stand in for a backup? | |
| [Thin laptops on a real cluster](thin-laptops-on-a-cluster.md) | Why did a cluster store four times what a replay did, and what else stood between cold pins and the default? | |
| [Grafts](grafts.md) | How do many long-absent laptops return at once, without their co-editors loading any old pin? | in part, [reading before pushing](reading-before-pushing.md) |
| [Returns at full size](returns-at-full-size.md) | What holds up 29 or 1,000 returning laptops, and when is a busy book shelved? | |
| [Attacking returns](attacking-returns.md) | Why did a drop seem to misplace a paragraph, and does the rest hold? | |
| [Coding a layer](coding-a-layer.md) | What does each guess of the coder gain? | |
| [Four hazards of a shelf](hazards-of-a-shelf.md) | Can erased addresses, long labels or forged states harm a shelf? | |
| [Loose cuts](loose-cuts.md) | How does a cut of a whole book get down to tens of milliseconds? | |
| [Readable code](readable-code.md) | What are the names in older entries called now? | |
| [Tidying for 1.4](tidying-1.4.md) | Which of the review's renames, deletions and splits were made, and what stands in the way of the rest? | |
| [A package for each job](a-package-for-each-job.md) | How was the server split, and what were its names? | |
| [A manuscript and its partition](a-manuscript-and-its-partition.md) | Where is the line between them, how does an owner ask for slow work, and what shows that nothing changed? | |
| [An audience at the owner](an-audience-at-the-owner.md) | What does a reader cost the node that owns its manuscript? | |

## Sync and recovery

| entry | question | replaced by |
| --- | --- | --- |
| [The protocol](protocol.md) | Where do counts and pins live? | in part, [the fallback](paragraph-fallback.md) |
| [The laptop's database](laptop-database.md) | Why SQLite? | |
| [A laptop's disk](a-laptops-disk.md) | What if a browser or a drive does not keep what it was given? | |
| [Identity](identity.md) | Whose laptop is it? | |
| [Backup](backup.md) | How is a moving cluster backed up? | in part, [adoption](recovery-by-adoption.md) |
| [Salvage by name](salvage-by-name.md) | Can lost edits be rebuilt by comparing texts? | [adoption](recovery-by-adoption.md), [the fallback](paragraph-fallback.md) |
| [Recovery by adoption](recovery-by-adoption.md) | How does a restore become exact? | |
| [A backup's pins](backup-pins.md) | How does a backup pin what it reads? | in part, [marks](marks.md) |
| [Pins for an archive](archive-pins.md) | How can a backup that never stops hold a pin, and load no idle manuscript? | |
| [When the archive must be heard](witness.md) | Only when most of a group's voters have restarted. |
| [Marks](marks.md) | How does one record pin a million manuscripts, and who cuts them again afterwards? | |
| [The archive](archive.md) | How is all that the store saves shipped each second, and erased again? | |
| [The paragraph fallback](paragraph-fallback.md) | What if an edit cannot be placed? | in part, [tracing words](tracing-words.md) |
| [Tracing words](tracing-words.md) | Which words may a late merge leave in place? | |
| [Mending ties by a move](mending-ties.md) | How do words at a paragraph's end stay out of a co-editor's new paragraph? | |
| [Upgrades](upgrades.md) | How does a new release strand no laptop? | in part, [one full stop](one-full-stop.md) |
| [One full stop](one-full-stop.md) | Why are old programs refused, and how does an old cluster get an id? | |
| [Histories have ids](histories-have-ids.md) | How is it known what a store or a log has lost? | |

## The cluster

| entry | question | replaced by |
| --- | --- | --- |
| [The Raft store](raft-store.md) | Why does the owner lead its own Raft group? | |
| [Sweeping what changed](sweeping-what-changed.md) | How is deleted text erased without rewriting a whole disk? | in part, [a middle level](a-middle-level.md) |
| [Zones and healing](zones-and-healing.md) | How does the store ride out a zone, and a dead or slow node? | in part, [who leads](who-leads.md) |
| [Who leads](who-leads.md) | When should a partition move, if a store node is slow, hot or overloaded? | |
| [More replicas](more-replicas.md) | How does `stet serve` become a cluster without a backup? | |
| [Convoys](convoys.md) | What do more partitions cost, and why are there 24? | |
| [Quicker failover](quick-failover.md) | Where did the time go when a node failed? | |
| [Half the wait](half-the-wait.md) | Does the new store meet the gate, and what should an overloaded relay do? | |
| [Four times the machines](scaling.md) | Does it scale, and what do a slow disk and the hooks cost? | |
| [Choosing a store](choosing-a-store.md) | NATS or etcd? | [the Raft store](raft-store.md) |
| [The store on JetStream](store.md) | How was NATS used? | [the Raft store](raft-store.md) |
| [The old-disk guard](old-disk-guard.md) | What if a node forgets? | [the Raft store](raft-store.md) |
| [The commit path](commit-path.md) | Why did saving take 23 ms? | [the Raft store](raft-store.md) |
| [Tiers](tiers.md) | How does a new owner take over quickly? | |
| [Trade-offs in the server](server-trade-offs.md) | Relay or redirect? Hold texts in memory? Cut how often? | |
| [Limits](limits.md) | How is one writer kept from stopping the others? | in part, [coats](coats.md) |
| [Coats](coats.md) | What should a short mark be charged, by an owner that has no text? | |
| [When a keystroke waits](a-keystroke.md) | How long should a batch gather? | |
| [Presence at the owner](presence-at-the-owner.md), [fewer packets](fewer-packets.md) | How can cursors, crowds and thin servers cost less, and what is left? | |
| [Sockets](sockets.md), [cost](cost.md) | What does a keystroke cost a server? | |
| [The tail](tail.md), [the peak](peak.md) | Where do the slowest edits wait? | in part, [the Raft store](raft-store.md) |
| [Slowness is not failure](slowness-is-not-failure.md) | What do laptops and servers do when answers are late, or a crowd dials? | |
| [Lines and windows](lines-and-windows.md) | What do the API and the access hook do when they are asked too much? | |
| [Bulk work](bulk-work.md) | What if thousands return at once? | |

## The product

| entry | question | replaced by |
| --- | --- | --- |
| [The browser client](browser-client.md) | How do a page, a worker and several tabs share one text? | |
| [Every feature](every-feature.md) | Which features are slow, through which interface? | |
| [A flood and a backlog](a-flood-and-a-backlog.md) | Why did an attacked book hold up another tab? | |
| [Small files](small-files.md) | Why were small imports and exports slower than in 1.0? | |
| [Browser speed](browser-speed.md) | How does a whole book open and type quickly? | |
| [Opening at once](opening-at-once.md) | How does a book show its text, and take keys, before the engine has loaded? | [opening exactly](opening-exactly.md) |
| [Blocks](blocks.md) | How is a tree stored as text? | |
| [Images](images.md) | Where are they stored, and when may they go? | |
| [Versions](versions.md) | How does anybody go back, if history is discarded? | |
| [Restoring what was shown](restoring-what-was-shown.md) | How does a restore spare words that the writer never saw? | in part, [which block is which](which-block-is-which.md) |
| [Which block is which](which-block-is-which.md) | How does restoring one change leave a co-editor's beside it? | |
| [Imports and files](imports-and-files.md), [taking turns](imports-take-turns.md) | How does an import avoid undoing or doubling work? | in part, [receipts](receipts.md) |
| [Receipts](receipts.md) | How is an import made exactly once, through crashes and restores? | |
| [What is not understood is listed](unknown-is-listed.md) | How does an import avoid changing what a file says? | |
| [Suggested imports](suggested-imports.md) | How can a file, or a token, only suggest? | |
| [Small edits](small-edits.md) | How does a backend change one word in milliseconds, stream text and settle suggestions? | |
| [The feed](the-feed.md) | How does a backend learn of every change, if nothing is stored for that? | |
| [Reverting](revert.md) | How is an import taken back without the typing since? | |
| [Labels](labels.md) | How does an import know which block is which? | |
| [While you were away](while-you-were-away.md) | What is a returning writer told? | in part, [the next](away-by-identity.md) |
| [The report by identity](away-by-identity.md) | How is a move told from a deletion and an insertion? | |
| [Tracked changes](tracked-changes.md) | What do a concurrent accept and reject give? | |
| [A publisher's systems](publishers-systems.md) | Sign-in, permissions and webhooks | |
| [Who changed it](who-changed-it.md) | How webhooks and versions name subjects | |
| [The first day](adoption.md) | The operator's page, importing from Yjs, and deploying | |
| [Guests](guests.md) | Who is the holder of a shared link? | |
| [Deleting threads](deleting-threads.md) | How does a service that reads no text protect others' comments? | |
| [Moving footnotes](moving-footnotes.md) | Do moves remove the rules for pasted notes? | |
| [One interface to threads](threads-interface.md) | How do Go, a page and HTTP share the rules of comments, and whose name counts? | |
| [A book's past](a-books-past.md) | How are authors and hourly history kept, if no entry has a time and cuts forget the stamps? | in part, [dating edits](dating-edits.md) |
| [The trash](the-trash.md) | How does a deleted book come back whole, with offline edits, and how is one copied out of a backup? | |
| [Titles and copies](titles-and-copies.md) | Where does a title live, so that it merges offline and a list loads no text? | |
| [Anchors that last](lasting-anchors.md) | How does a program find its words again, with no pin? | |
| [Drafts](drafts.md) | Where does a half-written comment live? | |

## The fixes of 1.3

| entry | question |
| --- | --- |
| [What writers mean](what-writers-mean.md) | Which edits does an undo, a paste, a move or a format write? |
| [What hangs on a marker](a-marker-follows-its-words.md) | How do a paragraph's start, style and notes follow a cut and paste of its words? |
| [One action, one verdict](one-action-one-verdict.md) | Which suggestions are settled together? |
| [Mending after a merge](mending-after-a-merge.md) | Who puts a torn table right? |
| [Node's database](nodes-database.md) | What replaced LevelDB? |
| [One writer](one-writer.md) | Who may write to an archive? |
| [Confirming once archived](confirming-once-archived.md) | Which calls wait for the archive? |
| [Taking back a rescue](taking-back-a-rescue.md) | How does an undone move delete again what it had saved? |
| [Ranking moves](ranking-moves.md) | Which of two moves wins, in text that was moved before? |
| [Reviewing commenters](reviewing-commenters.md) | How does an owner know whose a remark is? |
| [Desks](desks.md) | Whose is a guest's remark? |
| [Reading the proofs](reading-the-proofs.md) | Which bugs can really have no fix? |
| [Loosened checks](loosened-checks.md) | Which are strict again, and which still weaker? |
| [Contradictions](contradictions.md) | Which of two promises holds now? |
| [Unexplained failures](unexplained-failures.md) | What is known of the runs that failed once? |
| [What they cost](what-the-fixes-of-1.3-cost.md) | Are keys or cuts slower, or books larger? |
| [The last checks](the-last-checks-of-1.3.md) | What did the audits say after the last fix? |
| [A second reading](second-reading-of-1.3.md) | What did they break, and which tests became weaker? |
| [Ranks and referees](second-reading-of-ranks-and-referees.md) | Do the judges of the later fixes hold? |

## The fixes of 1.5

| entry | question |
| --- | --- |
| [Reading before pushing](reading-before-pushing.md) | How is no edit saved before its laptop has read what it crosses? |
| [Fencing tabs](fencing-tabs.md) | What keeps a browser's stale engine from writing? |
| [Opening exactly](opening-exactly.md) | Why are the preview and early opening gone? |
| [Dating edits](dating-edits.md) | When was an edit made, and when is the past not exact? |
| [A second copy](second-copy.md) | How does a default `stet serve` outlast damage to its store? |
| [A middle level](a-middle-level.md) | How do flushes not grow with what is stored? |
| [The outside tests](outside-tests-of-1.5.md) | What did testers and second readers try, find and leave? |
| [Four bugs that were not identified](four-bugs-that-were-not-identified.md) | What were AK5, PY1, DW2 and AK4? |

## Testing

| entry | question | replaced by |
| --- | --- | --- |
| [The replay](replay-and-fuzzing.md) | What decides that a reading is right? | |
| [The simulator](simulator.md) | What did it find? | in part, [adoption](recovery-by-adoption.md) |
| [Fault tests](faults.md) | What did they find? | in part, [the Raft store](raft-store.md) |
| [A hostile review](review.md) | What could a laptop do to others? | in part, [limits](limits.md) |
| [The first eight audits](audits.md) | What did an independent checker find? | |
| [The ninth audit](audit-of-recovery.md) | How can recovery be checked from outside, and were replaced tests as strict? | |
| [The last audit before 1.0](audit-of-release.md) | Can somebody get in through the publisher's systems, and does the final code keep its promises? | |
| [The audit of the fixes](audit-of-the-fixes.md) | Did the fixes since 1.0 close what they were meant to? | |
| [The audit of moves](audit-of-moves.md) | Do moves, receipts and history ids keep the promises on real processes? | |
| [The audit of the archive](audit-of-the-archive.md) | Does a lost cluster really cost five seconds? Why did some tabs match no replay? | |
| [The audit of cold pins](audit-of-cold-pins.md) | Do thin laptops, suggestions and the faster commit path keep the promises? | |
| [The audit of 1.4](audit-of-1.4.md) | Do small edits, the trash, grafts and an overloaded API keep the promises? | |
| [The leads without a case](leads.md) | What became of the suspicions that nobody had tried? | |
| [The load tool](load-tool.md), [the fleet](fleet.md) | How are millions of edits checked? | |
| [The peak with real books](books.md) | What breaks on the way to 300,000 laptops? | |
| [Where the time goes](where-the-time-goes.md) | How far is the peak at full size from the limit, and why? | |
| [The last run at full size](the-last-run-at-full-size.md) | Why did it never start, and where does the time go at a quarter of the size? | |
| [Sessions outlive their owner](sessions-outlive-their-owner.md) | What must a laptop do when its partition changes hands? | |
| [Dialling after a zone](dialling-after-a-zone.md) | Whom does a laptop dial, and for how long, after a zone's loss or in a crowd? | |
| [A deaf leader](a-deaf-leader.md) | Why did one trial stall, and how is a stuck node told from a busy one? | |
| [Overload: what holds](overload-what-holds.md) | Which aims for overload are met? | |
| [A zone on separate machines](a-zone-on-separate-machines.md) | Does the policy for overload hold at a quarter of the full size? | |
| [Presence in the load](presence-in-the-load.md) | What do cursors cost, and what is the baseline after 1.3? | |
| [Writing the library](writing-the-library.md) | Why did a full-size run take 14 minutes to start? When may cuts use more cores? | |
| [Bytes written](bytes-written.md) | What does a store node really write, and how do snapshots stay out of its sweeps? | |
| [The archive at the peak](archive-at-the-peak.md) | Why did it fall behind an idle bucket? | |
| [Answering before the sync](answering-before-the-sync.md) | Is Raft's early answer to an append safe? | |
| [Power cuts](power-cuts.md) | Does a machine that loses its unsynced writes lose a confirmed file? | |
| [Attacking moves](attacking-moves.md) | Who judges a move, if a merge can match the replay and still be wrong? | |
| [The baseline](baseline.md) | What is speed compared with? | |
| [A fresh reader](fresh-reader.md) | Can a stranger use and explain Stet from its documents alone? | |
| [Small decisions in the clients](small-decisions-in-the-clients.md) | What do the editor and the package do in each corner case? | |
| [What the fixes of 1.1 changed](release-1.1.md) | What did they cost in formats, availability, bytes and time? | in part, [the changelog](../CHANGELOG.md) |
| [Release 1.4](release-1.4.md) | Do earlier releases' data and programs still work, and what do the new samples hold? | |
| [One rig](one-rig.md), [one runner](one-runner.md), [ports](ports.md) | How do tests start and break processes? | |
| [A second reading](a-second-reading.md) | Did any changed test become weaker? | |
| [Attacking the fixes of 1.4](attacking-the-fixes-of-1.4.md) | What did the fixes of proxies, restores and moves break, and are their tests as strict? | |
| [Attacking the cluster of 1.4](attacking-the-cluster-of-1.4.md) | What do resumed sessions, rosters, the door and blob files get wrong? | |
| [Attacking the service of 1.4](attacking-the-service.md) | What did the redesigns get wrong, and is each changed test as strict? | |
| [Attacking early opening](attacking-early-opening.md) | Are keys before the engine exact with any tab's engine, and what did the browser's audit mean? | |
| [Attacking the past](attacking-the-past.md) | What did small edits, revert, the trash and history get wrong, and does an erased past leave the disks? | |
| [Flaky tests](flaky-tests.md) | Why did tests fail only now and then? | |
| [Checks side by side](checks-side-by-side.md) | How do the tests survive a redesign? | |
| [Scheduling the tests](scheduling-tests.md) | How does every check run in a quarter of an hour, with none starved? | |
| [Code that was not kept](code-that-was-not-kept.md) | What did the first build of this release's designs reach, and why is it gone? | |
| [The editor's loose ends](editor-loose-ends.md) | Do the things that were seen, but not counted as bugs, break a promise? | |

## Measurements

[Measuring release 1.4](measuring-1.4.md) has the latest runs, and [release 1.3's results](results/release-1.3.md) what was not measured again.
[Release 1.0's results](results/release-1.0.md) are the last for the standard load on a cluster, and for a fleet.
The others are from before 1.0. [The current results](../docs/results.md) replace them.

- Size: [the engine](results/engine-performance.md), [bytes on disk](results/footprint.md), [many absent laptops](results/absent.md).
- Speed: [the peak](results/performance.md), [one machine](results/one-machine.md), [the editor](results/browser-performance.md).
- Faults: [on separate machines](results/faults.md), and [earlier runs](results/faults-earlier.md).
- Fleets: [100 machines](results/fleet-100.md), and [250](results/fleet.md). The run for 1.0 is [in the fleet's entry](fleet.md#256-machines-on-the-new-store).
