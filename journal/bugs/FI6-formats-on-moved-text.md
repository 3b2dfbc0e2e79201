# FI6: a merge dropped the file's suggestions and formats on text that others had moved

**Found by** the outside reviewer of 1.0's files, versions and backups.

**How it showed.** The import answered `merged`, and neither the suggestion nor the italics were made.

**Cause.** Only my deletion of what they had formatted was a conflict, and not the reverse.

**Fix.** A format whose text has all gone is a conflict, and one that has lost some is listed. Text that a verdict had hidden does
not count.

**Test.** `TestAMergeDoesNotSilentlyDropTheFilesSuggestionsAndFormats`, `TestAMergeListsAFormatThatIsMadeInPart`.

**Cost.** More merges are refused.

**Attacked.** The random test now also fails if edits to different blocks are refused.
