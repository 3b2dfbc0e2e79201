# HP7: an odd argument took the harshest meaning

**Found by** the tester of a publisher's backend.

**How it showed.** `suggest=True` edited outright. `{"changes": null}` and `--passage ""` restored the whole version.

**Cause.** All but `true` was false, and an empty choice was no choice.

**Fix.** Each of those is refused: any boolean of any query, a null in a restore, and an empty `--passage` or `--change`.

**Cost.** None.

**Tests.** `TestAnOddArgumentIsRefused` and `TestAnEmptyChoiceRestoresNothing`.
