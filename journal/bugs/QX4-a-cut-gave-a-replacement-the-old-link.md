# QX4: after a cut, a plain replacement took the old words' link

**Found** by the tester of the core. It was in no release.

**How it showed.** A lone writer has erased a letter in some linked words. Offline, she replaces them with a plain word. A cut closes the
erased letter, and when she is back the new word has the link.

**Cause.** `LookAtMarkedCorrections` compares the old words' marks before and after what arrives. The erased letter hid the correction from the first
look but not from the second, so every mark seemed to be a co-editor's new one.

**Fix.** With no first look there is nothing to compare, and the correction keeps the marks that its writer gave it.
The cost: in just that case, a co-editor's new mark that ends on the replaced character is not carried on over the correction.

**Test.** `TestAPlainReplacementStaysPlainWhenHiddenTextCloses`.
