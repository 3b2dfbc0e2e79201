# PW6: in Chinese, Japanese and Thai, an import was refused for a change to another word

**Found by** the tester of the editor.

**How it showed.** A file changed the last word of a sentence, and a co-editor the third. The import got 412, and a revert skipped the change. With spaces between the same words, both merged.

**Cause.** A change bears on its whole word, and the merge took up to 40 letters on each side for that. Eight places each said what a word is, with five lists of scripts, and this one had none.

**Fix.** Package `wordbreak` has the one definition, and all eight use it. Where a script shows no end of a word, a change bears on four letters on each side.

| option | why not |
| --- | --- |
| Each letter of an unspaced script is a word, everywhere | Two changes within one word would merge into a third word. And any two Thai paragraphs share most of their letters, so the fallback would pair strangers. |
| A dictionary | Megabytes in every browser, and another answer after each update. |

**Cost.** Changes within eight letters of each other still conflict. A comparison of versions now shows whole words in Arabic, Hebrew, Hindi and Korean too.

**Tests.** `TestAnImportMergesWithAChangeToAnotherWordOfAnUnspacedClause`, and `internal/wordbreak`.
