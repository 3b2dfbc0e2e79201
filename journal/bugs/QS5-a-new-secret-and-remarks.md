# QS5: nothing said that a new secret leaves remarks unverified

**Found by** the tester of the operator's tools.

Whoever has a leaked secret can forge its certificates, so they must not count. `docs/operating.md` now says what that costs.
