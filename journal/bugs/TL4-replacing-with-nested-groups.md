# TL4: replacing by a pattern with nested groups garbled the text

**Found by** a tester of the clients, in Chromium with a real server.

**How it showed.** Replacing `((\d+)-\d+)` with `$1 (in $2)` turned "on 1984-05 we met" into "on 1984) w (in 1984)e met".

**Cause.** The search library keeps each group in its place, and assumes that groups follow one another inside the match.

**Fix.** The editor works the changes out itself. A group stays in place if it lies ahead within the match, and is copied otherwise.

**Test.** "replacing by a pattern gives what JavaScript gives, however its groups lie", in web/test/editing.test.ts.

**Cost.** None.

**Attacked.** 45 random patterns and templates went through *Replace all* in Chromium, in marked text, a list, a quote and code, some as suggestions that were then accepted or rejected. All came out as JavaScript's `replace` has it, or unchanged when rejected. Before the fix, 4 did not.
