# A fresh reader

Can somebody who has never seen Stet use it and explain it? I tried three tasks at 2531678, with only the README, `docs/`,
`deploy/README.md` and `--help`. The first two succeeded. The third had the main argument right, and the formatting rule wrong.

## 1. Add Stet to an editor

I made a Tiptap page and a ProseMirror page, without React, and drove each as two people in headless Chromium. One went
offline, the other edited, and I took four cuts. It was the example in task 3, and both pages ended as that predicts.

| what slowed me | what the documents now do |
| --- | --- |
| Only React had steps, so I guessed the template and `@tiptap/core`. | The guide has "Without React". |
| The ProseMirror example used `nodes` and `marks` from nowhere, and made no view. | It is a whole page. |
| Nothing said how to be two people, or how to take one offline. | The guide has "Trying it as two people". |
| The README passed `name: "Ann"`, so I expected that on the cursor. It only labels the laptop. | The option is gone from the example, and explained. |
| `text()` began with a newline that nobody had typed. The Node example's last newline made an empty paragraph. | The guide says that a newline opens a paragraph. |
| Node made a directory `stet-data/` that the guide did not mention. | It names that, and the option `database`. |

My first run put the offline words at the end of the line, already on their author's own screen. The script had pressed
Home straight after the click that focused the editor. With a pause after the click, they went where I meant.

## 2. Replace a dead node

I ran three store nodes and a server, stored a manuscript, killed c and deleted its disk. The guide's steps worked the
first time, and `stet nodes remove --wait` took 4 s. Then I killed a, and could still read and save. Afterwards a came
back with its old `--peers`, and so did b with an empty disk.

The operating guide now answers each thing that I had to guess:

- Which ports and flags do I use on one machine? `stet cluster` restarts dead nodes, so it is no use for this.
- Is something wrong if `stet status` fails just after the start? No.
- Why does it list nodes on ports that I never gave? Those are their second ports.
- Why does a bare `stet nodes` fail? It needs `--stores` and the secret. Given only a dead node, it is silent for 30 s and then fails.
- What is "24 of 18" replicas, with 12 partitions?
- Why must I not restart a or b, and should their `--peers` still name c?

## 3. Why a late edit lands exactly

As first written, before I ran anything or read any code:

> Cut 4 shows `tea and hot toast`. Cy's laptop pins cut 4 and leaves. Offline she types `, buttered` after the `t` of `hot`.
> Her edit says "after the 11th character of cut 4", and its stamp starts with 4.
>
> During the week Di, under cut 5, types ` rye` at that same spot; under cut 6 she deletes `hot` and ` rye`; under cut 7 she
> puts `Iced ` at the start. Every cut throws the deleted letters away. But Cy saw `hot` alive, so three empty places stay,
> each noting between which cuts it lived. ` rye` leaves nothing: she never saw it, so she cannot name it.
>
> When she returns, each replica counts only the characters, dead or alive, that cut 4 showed. That skips `Iced `, and the
> 11th is the empty place of the `t`. So the anchor is exact. In a text that had kept everything, her insertion would now
> walk right past ` rye`, because anything written under cut 5 outranks anything written under cut 4, and stop at the old
> space before `toast`. With ` rye` gone it stops at the same space. Dead text that she would certainly walk past cannot
> change where she stops, so nobody needs it. The result is `Iced tea and , buttered toast` both ways.
>
> The exception is formatting: if a bold range ended on the dead ` rye`, one empty place stays to hold that end.
>
> What I am unsure of: (a) dead text that would have *stopped* her. I think that it must be ranked at or below her cut, and so
> is kept by the first rule, even if she never saw it. (b) What happens to live text that was typed after a dropped character.
> I guess that the text is a flat list, so that it needs no parent.

Checked against [text/compact.go](../text/compact.go):

- **The formatting rule was wrong.** The place that stays is not the one on which the bold ended. It is the last one that
  her insertion would pass, and it stays only if the gap after it has another format than the gap kept before it.
- **I left out half of the argument.** Dead text that she would pass can go, but dead text that would stop her must stay.
  My guess (a) was right, but I had to work it out from the table: the design's three reasons did not include it.
- **I missed that living text keeps its rank** against each pin, and that a removal of a mark stays to beat her late marks.
- **The places know less than I said.** Their cuts are rounded down to pins, so the three become one run.
- Guess (b) was right.

The design now gives four reasons, states the formatting rule as the code has it, and tells the story of its picture in words.
In that picture Ben's insertion never meets "old ", so the second reason now has a case in which it does.
