# RN1: a write that the trash refused had been saved

**Found by** the checker of clients' requests.

**How it showed.** Of the calls that raced with a trashing and got 404 `in_trash`, up to 40% were in the book when it came back.

**Cause.** The owner closed the sessions when it ordered the Trash entry, before earlier entries were saved and delivered. The API's laptop opened again, was refused, and passed that on.

**Fix.** Sessions close once the entry is saved. If a refusal still overtakes the receipt, as in a failover, the API retires its laptop and reads from the ledger whether the push was logged.
A call that has saved anything, such as a new thread's highlight, gets 503 and never 404.

**Cost.** Two more calls to the owner for a write that the trash refuses.

**Test.** `TestNoWriteThatTheTrashRefusesIsSaved`; `TestTheTrashKeepsItsLaw`.
