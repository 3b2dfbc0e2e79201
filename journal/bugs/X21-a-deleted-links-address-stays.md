# X21: a deleted link's address stays while a pin has seen it (open)

**Found by** reading the documents against the promise of `--erase-within`.

**Cause.** What an absent laptop types inside the link takes the format of the gap where it lands. No edit of its own has the address.

**A failed attempt** had each cut take off deleted text every link whose address shows nowhere ([the patch](../../experiments/forgetting/links.patch)). Nine of 49 random histories then
read otherwise than the replay.

**Not built.** An insertion could carry the address, as [a Keep carries wording](../erasing-wording.md). But a link spans closed characters, and a shelf's layers cannot take a newer write off one of those.

**Test.** `TestADeletedLinksAddressGoesThoughAPinHasSeenIt` is expected to fail.
