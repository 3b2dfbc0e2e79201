# What the first list of the editor's bugs left unjudged

That list noted four things without counting them as bugs, and named some that it had not looked at.

| seen | verdict |
| --- | --- |
| While the leading tab's process is paused, other tabs stay at "Saving…". | It costs time only. The status is true, and they go on afterwards. |
| A table that is wrapped while a co-editor adds a column breaks into several. | Run again in Chromium, with a quotation as the wrapper: five tables, the same valid document for both, all text in order. That is all that [blocks.md](../docs/blocks.md) promises: the new cells were written outside the wrapper. |
| The service sometimes takes 10,001 images. | By reading: a sweep counts afresh, and misses uploads that are charged but not yet stored, until the next sweep. A manuscript is promised room for 10,000, and has it. |
| Undoing part of a rejected suggestion shows the rest again. | It shows as a suggestion, and can be rejected again; a verdict holds only for the passage that its giver saw. It is now in [features.md](../docs/features.md#tracked-changes), with a test in `suggestions.test.ts`. |

| not looked at | since then |
| --- | --- |
| A tab that the browser freezes | The leading tab was frozen through Chromium's `Page.setWebLifecycleState`. Another tab's typing was saved meanwhile. |
| Dragging with a mouse | A word was dragged by mouse events while a co-editor typed offline. Both edits held. |
| Images after a real restore | A browser gave back an image and its reference to a server that was restored from a backup without them. |
| IndexedDB's quota | `crashes-browser.test.ts` lowers Chromium's own. |
| Renewal, versions, "While you were away", Yjs | `sign-in`, `versions`, `away` and `yjs.test.ts` run them. |
| Firefox | One run of 153 ESR: typing, offline in two tabs, closing the leading tab, a kill, a cut and the return. Nothing was lost. |
| Safari and phones | Not run. |

The [tutorial](../docs/tutorial.md) was followed again in Chromium, from `make run` in a new clone, with real keys. Each step gave what it says.
