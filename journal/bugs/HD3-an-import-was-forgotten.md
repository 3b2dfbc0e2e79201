# HD3: after some 340 later imports, a repeated one was made again

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** A file was imported, and a co-editor deleted a word that it had added. Some hundreds of other imports followed, which takes two weeks at one an hour.
The same file was then imported again, and the word was back, with a plain 200. Other old files were refused, as if release 1.0 might have imported them.

**Cause.** What imports note shared a list of 4,096 hashes with the moments of automatic versions. A file's base can last longer: 30 days, or for good if it is named.

**Fix.** An import's facts are never forgotten. A tag in their hashes tells them from the moments.

**Test.** `TestAnImportIsRememberedThoughHundredsFollow`, in api.

**Cost.** About 100 bytes for each import stay with the manuscript's versions. They hold no text.

**Attacked.** By reading: rewrites, backups, the size of a record and 1.0's decoder. Nothing broke. The facts also outlast a deletion, which needs some of them; a node of 1.0 may still forget old ones.
