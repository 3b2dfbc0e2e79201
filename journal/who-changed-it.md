# Who changed it

A backend that heard of a change could not say whose it was. A version named only the person who had saved it.

**Webhooks.** An entry names its writer by a row of the ledger, and a cut renumbers the rows. The first section that a trim leaves
has no ledger before it, so a new owner could not resolve the rows of the changes that it reports again. So the owner notes the
subjects as it orders the edits, and they go into the commit's section. That costs three bytes and the names, only where there are webhooks.

**Versions.** The log between two versions is usually gone. None of these was timed; they were chosen by reasoning.

| option | verdict |
| --- | --- |
| A table in the ledger, of each subject's last edit | Exact. But every delivery hashes the ledger, every laptop holds it, and it would need a bound all the same. |
| Store the list when the version is made | Wrong once a version between is erased, or when a deletion's version is found after a later one was named. |
| Store each laptop's last edit with each version, and compare | Chosen: four bytes for each laptop, and the names. |

The ledger forgets laptops that have left once it has 128 rows, and each import is a laptop. From then on the list may lack
somebody whose only laptop came and went, and it says so.
