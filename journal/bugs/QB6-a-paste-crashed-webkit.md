# QB6: cutting and pasting a long book crashed WebKit

**Found by** the tester of the clients.

**How it showed.** The page died at the paste, in a book of over 50,000 characters.

**Cause.** A bug of WebKit with `content-visibility: auto` on blocks that are awake. The first guess was the folds, but hiding those did not help.

**Fix.** The editor's style sheet leaves that out in WebKit.

**Cost.** WebKit lays out all of a long book's tables and lists. That was not timed.

**Test.** The tester's case, in WebKitGTK. CI has no WebKit, so it has no test.
