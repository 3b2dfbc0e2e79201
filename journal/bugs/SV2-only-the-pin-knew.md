# SV2 (open): a retired laptop's edit beside a co-editor's deletion doubles the paragraph

**Found by** the outside review of 1.0. It is what the fix for AU7 leaves.

**How it shows.** The paragraph is there twice, once marked `recovered`, and that copy has the deleted words. The audit's `retire` has it.

**No fix is possible.** The text is "very very good". Ben types "so" between the two, offline. Ann deletes one of them, Ben is retired, and a cut
drops what his pin kept. The exact result is "so very good" if she deleted the first, and "very so good" if the second. The service has the same text
in both cases, and Ben the same disk. To keep what tells them apart is to keep the pin, which is what retiring gives up.

Merging by words would guess. It was built, and lost words: see [AU7](AU7-a-retired-laptop-doubles-a-paragraph.md), which places the edits that it safely can.

**Test.** `TestARetiredLaptopsEditBesideADeletionIsMergedExactly` in `client` has both cases, and is marked as expected to fail.
