# BI1: restamping changed a file's owner, and parted its hard links

**Found by** somebody attacking the fix for FI3.

**How it showed.** Imported by root, a writer's file of mode 0600 became root's. A hard link kept the old file, so later edits
there were not imported.

**Cause.** The fix of [FI3](FI3-a-second-copy-of-an-export.md) renames a new file over the old one, and copied only the mode.

**Fix.** The new file gets the old one's owner and group. If it cannot, or the file has hard links, the file is left as it is and
the command says which `--base` to give.

**Test.** `TestRestampingKeepsAFilesLinksModeAndOwner`. It shows the owner only when run by root.

**Cost.** None. Access control lists and extended attributes are still not copied.
