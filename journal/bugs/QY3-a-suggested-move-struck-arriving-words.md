# QY3, QY4: a suggested move dropped words that came between its cut and its paste

**Found by** the tester of the clients.

**How it showed.** Accept all deleted a co-editor's words, though the passage had only been moved.

**Cause.** The cut's strike spans them. If only the engine had them at the paste, the page took it off the other letters alone (QY3). If they had a break, the paste was a copy (QY4).

**Fix.** What goes along with a move loses the suggestions that the page takes off the rest, and gains that move's; see [EZ6](EZ6-typing-at-a-moves-edge-strays.md).
A break goes along if the cut has struck it and all around it.

**The rest.** A verdict or a format that moved nothing changed only the letters that its page had, so words that were just arriving stayed suggested, or bold. The engine now takes the removed marks off
whatever has arrived between two parts of the passage (`clearArrived`). A mark that is set is not carried over, since that would strike words which nobody had seen. The test is "a rejected deletion leaves no strike …".

**Cost.** A mark or two for each stretch that crosses a move.

**Tests.** "… before a paste follows the move", in `web/test/laws.test.ts`.
