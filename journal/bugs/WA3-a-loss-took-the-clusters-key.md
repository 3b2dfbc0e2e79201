# WA3: a loss that took the cluster's key left no state that could be adopted

**Found by** a tester of the store's failures, on real processes.

**How it showed.** Three of four nodes came back empty. A recovery began, and every laptop returned in time. But each book that had been lost was there twice, with a word that had been deleted.
The users were told, and nothing that was typed was lost.

**Cause.** The key that attests laptops' states was in one setting, and so in one group. With all of its replicas gone, the first owner made a new key, and every honest state looked like another cluster's.

**Fix.** Each partition's owner keeps a copy of the key on that partition's nodes. An owner that finds no key in the setting looks for a copy before it makes one.

**Test.** `TestALossThatTakesTheClustersKeyIsStillRecoveredExactly`, in client.

**Cost.** A small log for each partition, and a read at each takeover. While the setting has no key, a takeover needs every group to answer. If no partition's disks survive, the store
is a new one, and needs a backup.

**Attacked.** On real processes, three of four disks were lost: with the fourth node down for 25 s; after an upgrade from 1.0; with one node still of 1.0; after restoring a backup that 1.0 had made; and twice in a row.
All 16 books were exact each time. The backups of both releases had no copy in them. Nothing was found.
