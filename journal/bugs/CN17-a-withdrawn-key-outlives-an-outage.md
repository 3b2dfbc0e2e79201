# CN17: a withdrawn key worked for as long as the provider failed

**Found by** the tester of the connectors.

**How it showed.** The provider withdrew a key while its discovery page answered 503. After 302 s a token of that key still read a book.

**Cause.** The last keys were used however old they were.

**Fix.** Keys last five minutes from when they were asked for. After that a token is told to try again. Fetching the keys from their last known address would have passed the case, but not an outage of both pages.

**Cost.** After four to five minutes of the provider's outage its tokens open no new connection, and edits wait on the laptops. Keys are fetched every minute, not every four, so that shorter outages go unnoticed.

**Test.** `TestKeysLapseWhileTheProviderFails`.
