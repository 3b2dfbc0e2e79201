# QK5: among 20,000 remarks, commenters saved one highlight a second

**Found by** the tester of the API, in GR8's fix.

**Cause.** Each push had all of the comments parsed for it, in turn.

**Fix.** Only the lines that an edit concerns are parsed, and the highlights that wait share one reading.

| on a very busy machine | one highlight | the last of ten |
| --- | --- | --- |
| release 1.2, with no check | | 0.09 s |
| before | 1.0 s | 9.2 s |
| parsing less | 0.43 s | 3.4 s |
| and sharing | 0.25 s | 0.8 s |

**Cost.** Remarks still take turns, since each must be judged after the one before is logged.

**Test.** `TestJudgingAnEditParsesOnlyTheLinesThatItConcerns`.
