# LE2: a server and its converter together passed 2 GB

**Found by** a test of the project's own that failed.

**How it showed.** `TestTheLongestTextIsAnsweredOnASmallServer` failed once: 2,039 MB, while two readers exported 60 million characters as HTML.

**Cause.** The child may take half of the machine, which [BC1](BC1-the-typical-book-cannot-be-imported-again.md) made usable. The server's copies of such a text, and of
the 300 MB that come back, can take more than the other half. Nothing bounded the sum.

**Fix.** While a text of over 16 million characters is converted, the server and the child both watch their sum, on Linux. The child is ended at
nine tenths of the machine, and the call gets 503. In six runs the sum then peaked between 1,766 and 1,778 MB, and every Delta was exported.

**A failed attempt** had only the child watch. A long copy stops its watcher too, and the sum passed the limit by 250 MB.

**Test.** That test, and `TestAChildIsEndedIfItAndItsParentHoldTooMuch` in internal/confine.

**Cost.** On 2 GB, that HTML export is refused. It sometimes got through before. The machine's size is worked out from `--cut-memory-mib`, so lowering that lowers this too.

**Attacked.** With 60 million characters in two versions and none in the present text, so that no load is charged. Two readers compared and exported them at once.
A comparison is not watched, but the sum peaked at 1,842 MB.
