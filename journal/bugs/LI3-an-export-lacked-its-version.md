# LI3: an export succeeded without keeping its version

**Found by** a run of the audit, on real processes.

**How it showed.** In two runs of the audit on an overloaded machine, an export `with_version` took 30 s and got 200. The edited
file then got 412, since its version was "not kept".

**Cause.** `keepBase` only logged a failure, here that the request's time had run out.

**Fix.** The request fails with 503 instead, and so does an import, before it changes anything. If the versions are damaged, the
file is still given, and lists that its version could not be stored.

**Test.** `TestAnExportDoesNotSilentlyLackItsVersion`, in internal/api.

**Cost.** While the store cannot take a manuscript's versions, a writer's export `with_version` fails. One without works.
