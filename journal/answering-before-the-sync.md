# Answering Raft before the sync

**The question.** etcd's library asks that all answers to a `MsgStorageAppend` wait for the disk. `replica.save` sends one of them, `MsgStorageAppendResp`, at once, so that a leader with a slow disk can confirm
what its followers have synced. A review called that outside the contract. It was read again against version 3.7.0, and **it is safe.** Nothing was changed. Read it again for any new version of the library.

The library does three things with that answer:

| it | which is safe because |
| --- | --- |
| forgets its own copy of the entries, and reads them from `Storage` | `raftStorage` is in memory, and has them before the answer. No append is ever under way then, so the library's case of overwritten entries cannot arise. |
| lets committed entries be applied | They are synced on a majority. A confirmation promises no more. |
| takes a snapshot as installed | The same; and the acknowledgement of it waits. |

It counts towards no quorum. A leader's own acknowledgement and a candidate's own vote are separate messages, and wait like those to others. So a lone node confirms nothing before its sync.

What could still go wrong is that the applied state is ahead of the disk:

| | |
| --- | --- |
| The commit index, a truncation or the directory names an entry that the disk lacks | All go through one queue, after the entry. A power cut leaves a prefix of it. |
| A read or a copy fetches a record that is not there yet | Both take their view in `whenDurable`. |
| A restart finds two changes of members in its log that it has not applied | Each write of entries also saves the index that is applied. The second change comes only with the news that the first is committed. |
| A report for the restart check names an entry that is then lost | That only raises a floor, and a replica with no leader asks again. |

One case does not come from this answer, but from writing in the background at all. Two votes can elect a candidate whose own term is not synced yet. After a power cut it could stand in that term again, and write other entries.
[The restart check](old-disk-guard.md) covers it as it does an old disk: a replica stands only in terms after all that it may have forgotten.

`TestStoreSeeds` cuts the power amid unsynced writes, and `TestPlantedStoreBugsAreCaught` shows that it notices if the other answers are sent early too.
