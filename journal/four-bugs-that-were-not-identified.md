# Four bugs that were not identified

Some work on 1.4's bugs was refused by CI, and its code is gone. Only a few words of its notes are left. They name four ids, with their classes and nothing else:

| id | class |
| --- | --- |
| AK5, PY1 | a wrong text or answer |
| DW2, AK4 | a hang |

They also speak of "two new losses and a crash". None of these could be identified. No test, case or page of the journal has those ids, so we cannot say what they were, or whether they are in this code.
They may be among the bugs that were found again since, under other ids, or may have come with the refused code. We do not count them as fixed.

Two others from those notes were found again: the stalls of a Monday are in part [LM5](bugs/LM5-a-short-absence-waited-for-a-thaw.md) and [LM6](bugs/LM6-waiting-returns-filled-a-nodes-memory.md), and the engine's crash is [GC1](bugs/GC1.md).
