# UD1: a promoted reader cannot write the first words

**Found by** a tester of the fixes to the clients and connectors, on real processes.

**How it shows.** The access hook says `read` for a manuscript without text, such as a book's comments, and then allows more. The JavaScript client stays read-only. Nothing is lost.

**Cause.** `askToWriteAgain` (web/internal/engine/access.go) never asked for a blank manuscript, because that takes edits without a grant.
A true reader could then have typed words that can never be saved.

**Fix.** It asks by `Manuscript.TryWriting`, after which even a blank manuscript takes no edit until the grant has come.

**Tests.** In web/test/promotion.test.ts: "a reader whom the backend promotes can write the first words", and "a reader of a blank manuscript can type nothing while it asks again".

**Attacked.** On real processes, blank manuscripts became writable within `--access-ttl` after `none`, `read` and both. The test fails without the fix.
Its limit rose from 5 s to 60 s, so it no longer checks how soon. It passed twice with 5 s.
