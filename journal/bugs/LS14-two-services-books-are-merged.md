# LS14: a laptop poured one service's book into another's

**Found by** the tester of laptops' storage.

**How it showed.** With `url` changed and `database` not, each service gained the other's text.

**Cause.** A service that had not attested the laptop's state was taken for its own, reinstalled.

**Fix.** The laptop stores the addresses at which it last synced. At a new one, a log that shares no history and refuses its attestation is another service's. It stops with a refusal, and keeps its state. An id of the service would not do: a reinstalled one has a new id, and must get its text back.

**Cost.** A service that has lost its data, its secret and its address at once no longer gets books back unasked. They stay on the laptops.

**Test.** "a laptop gives another service nothing…" in `web/test/jams.test.ts`; `web/test/old-laptops.test.ts`.

**What is left.** Two services at one address. An id from the secret was considered, but a `stet serve` that has lost its disk has a new secret too. Refusing wherever the service has text would turn away the second laptop that returns to it.

Earlier releases stored no address. Taking every address for new was built and undone: a tester (QM1) showed that such a laptop then kept the only copy from its own reinstalled service.
