# PW5: Replace all took a letter from under its accent

**Found by** the tester of a writer's plain use.

**How it showed.** In a text whose accents are stored after their letters, replacing `Zoe` turned `Zoë` into `Ann̈`.

**Cause.** A match could end between a letter and its accent.

**Fix.** It cannot end before a combining accent, nor inside anything that Unicode would compose, such as a Korean syllable. That holds for patterns too. A match of nothing but accents is allowed, so that vowel points can be stripped.

**Not taken.** The trial looked only at what composes, and so missed `ẹ́`, which has no single character. Whole graphemes would keep a Hindi or Thai stem from being found before its vowel sign.

**Left.** A quote in `POST …/edits` names its characters exactly, and can still end there.

**Test.** `web/test/find.test.ts`.
