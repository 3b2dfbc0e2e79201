# AC10: one token held every place for imports and exports

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** With 16 idle connections under a token and a link made from it, everybody else's export got 503.

**Cause.** A link was a second subject, each subject could have half of the places, and a place was held while a body failed to
come.

**Fix.** Places are shared by whoever the token descends from. That person gets a quarter, and their guests half of that. Small
bodies are read before a place is taken. A body in either direction must move within each 30 s, and may take any time in all. A
large export no longer keeps its place among the conversions while it is sent.

**Test.** `TestOneTokenCannotHoldEveryPlaceForExports`.

**Cost.** One person has 4 imports and exports at once on a server, and 8 images, where it was 8 and 16.
