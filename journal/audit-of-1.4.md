# The audit of 1.4

**Question.** Do small edits, the trash, grafts and an overloaded API keep their promises on real processes, while nodes fail?

The auditor is a model, and wrote none of the code that it checks. It added [rows P1 to P22](../audit/promises.md#added-or-changed-in-14) to the list of promises.

## A judge for small edits and the trash

| option | |
| --- | --- |
| Add the calls to the old runs of `stetlab calls` | Their replay needs each edit's stamp, which the API does not give. And every one of their clients would have had to learn the trash |
| A search for a linear order, as for deleted names | A call with no answer may take effect at any later time, which excuses much, and most calls here are meant to get none at first |
| **Each writer has a field, and takes it through known states** | A text is then right or wrong by itself, with no search. It cannot see two writers change the same words, but for one counter |

[The runs of fields](../audit/calls.md#the-runs-of-fields) are the result. A quarter of all attempts give up after 20 ms, so that a repeat races with its original on another server.
Two guesses of the judge's were wrong. A laptop does get a notice in the trash. And `WaitSynced` gives the trash's refusal until the laptop has asked again, which took up to 25 s after the book was back.

It found one bug, in the first minute. A call that was refused for the trash got a plain 404, "there is no manuscript", if the book came back before the server looked for the reason.
A backend would have taken a living book for deleted. That is fixed.
