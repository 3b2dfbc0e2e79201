# AP18: `"suggest": null` edited outright

**Found by** the tester of the HTTP API.

**How it showed.** A Python program passed `None`, and the word was replaced with no tracked change.

**Cause.** The body was decoded as if the field were absent.

**Fix.** A null anywhere in the body of an edit, a restore or a revert gets 400. Elsewhere an absent field asks for less, so a null is still taken for that.

**Cost.** The body is parsed twice.

**Test.** `TestAnEditWithANullOrACarriageReturnIsRefused`.
