# Do roots grow back?

In a run of twenty minutes the roots of 100 manuscripts went from 225 to 963, and were still rising. That could have been one of the
three failures that Stet exists to avoid. It was not, and nothing about what a cut keeps was changed. The figures are in
[the results](results/absent.md).

## The bound

An insert under pin P passes over everything newer than P, and stops before the first record that is not. A root is the last record
that it passed. Before that newer stretch is the stretch's parent, which was typed no later than P and was alive after it, so P can
name it. So there is at most one root for each pin and each character that it can name, and one for the start.

That is 1.2 million for the run, and says little. What sets the count is how many of those places anybody has typed in, and a place can get its first
text only while its character lives. So roots should rise until the absent laptop's text is gone. After that a new mark over a dead
place makes its gaps alike, so they should fall. They do both, for each size of manuscript in its turn. A sum over sizes from 300 to
600,000 therefore rises for a long time.

Our first long run on the service had 20 manuscripts and 17 million edits. Its roots stayed between 133 and 166 from the first two minutes on, but
it proved little: it happened to draw no manuscript above 12,000 characters. The run in the results has 100.

## Looking for a leak

| suspect | test | found |
| --- | --- | --- |
| something is left over from cut to cut | after each cut, compact a twin that has kept everything, in one go, and compare digests | equal at all 150,000 cuts |
| roots that no edit can tell from a neighbour | take each out, and look for a pinned insert, and at most one mark, that then reads differently | found for all 230,633 |
| more than the design's rule keeps | the same histories through the design's executable model, with a throwaway adapter | every root is one of the model's 422,343, and the other records are as many |
| the gauge, or pins that the service forgets to release | the same workload on the engine alone, with one pin | 1,039 against the service's 963 |

The first two are `TestEveryRootIsNeeded` (`-root-histories 5000`). Its histories have many pins, but one writer and no late edit
besides the witnesses. It twice reported a needless root, and both times the test was wrong. It had counted from the second record; and then it could not name the
first character under the earliest pins, so the first text is now written before any pin.

`stet_roots` can only count too few: a manuscript adds nothing from a change of owner until its next cut. It is also a sum, which hid
that the short manuscripts were already falling. So servers got `--log-cuts`.

## 250,000 marks on the service

`--full-marks 250000` alone would have shown little. Those marks hide one another, and ordinary typing touches so few in 200 cuts that any
line would look flat. The engine's own test takes 25 million edits and needs exact positions, which concurrent writers do not have.
So `--retype` replaces a random passage with a copy of itself, marks and all (3f78f1d). In the first trial one manuscript got several times the steps of another, so their
paces are now equal.

A cut of such a manuscript takes 3 s, so 200 take more than ten minutes on any number of machines.

## What does creep

On the engine alone at a tenth of that size, we went on until the text had been retyped 200 times. Roots fell all the way, from 4,381 to 2,562. But
bytes went from 182 kB down to 173, and back up to 181. At a hundredth of the size we counted what had grown: removals, on live text, of
comments that the absent laptop knows. Retyped text inherits them from its neighbour, and they must stay, as that laptop could still stretch the
comment over it. There they went from 296 to 2,898 after 450 retypings, and were near 2,100 after 900 and 1,800. They are bounded only by those
comments times the text's length. We left that alone.
