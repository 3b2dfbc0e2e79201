# AC9: a reader's empty requests stopped a server's exports

**Found by** the outside reviewer of access and hostile input in 1.0.

**How it showed.** Each request that promised 128 MiB and sent nothing put its subject 4 s in debt. An export then slept that off
in a place for conversions.

**Cause.** The promised length was charged, even for a refused request, and the sleep ignored its context.

**Fix.** Bytes are charged as they are read, and a request only once it has waited its turn. The sleep ends with the request.

**Test.** `TestAGuestsEmptyRequestsDoNotShutOutTheOtherGuests`, `TestARevokedReaderDoesNotKeepEveryPlaceForConversions`.
