# BE5: destroyed editors stayed in memory, with their manuscripts

**Found by** a long run of the random test of suggestions.

**How it showed.** `make suggestions` ran out of Node's 4 GB heap after some 2,100 editors, and `binding.test.ts` at
`STET_SCALE=100` grew to 3.4 GB. The heap grew by 1 MB or more for each editor that was made and destroyed. The second test
grows at the same rate in 1.0.

**Cause.** When a node is selected, prosemirror-view 1.46 adds a `selectionchange` listener to the document. `destroy` does not
remove it, and it never removes itself, since it compares a snapshot of the selection with that snapshot's own values. It holds
the view, and so the binding and the closed manuscript. This was measured under Node; by the code, a page that opens one
manuscript after another leaks in the same way. Besides, the loop in `binding.test.ts` never let Tiptap's timers run, and those
hold their editors.

**Fix.** The binding removes the listener once its view is destroyed (`web/src/prosemirror/release.ts`). That reads a private
field of the view, and does nothing where there is none. The test's loop has no binding, so it calls the same function, and yields
after each editor. After 40 editors, the heap holds 78 MB and none of them. It held 119 MB and 36 of them.

**Test.** "a destroyed editor leaves no listener on the page that would keep its manuscript in memory" in
`web/test/suggestions.test.ts`.
