# CN7: a webhook named a subject that does not exist

**Found by** the tester of the connectors.

**How it showed.** A subject of 98 characters arrived cut short, with a hash.

**Cause.** Events took it from the laptop's name, which has 100 bytes.

**Fix.** The owner takes a long one from the laptop's session. Where only the short form is known, as in a version's list, it is left out, and `perhaps_others` is set.

**Cost.** With webhooks on, one hash for each entry of such a subject.

**Tests.** `TestAWebhookNamesALongSubjectInFull`.
