# RN8: a paste tore a deleted paragraph

**Found by** the audit's movers, and traced by the tester who read its records.

**How it showed.** Ben cut and pasted a paragraph, while Ann deleted it and Cy typed in it. After Ann had undone, it read "¶One.signed the new lease.¶Two.¶She then ".

**Cause.** A paste moves the pasted characters that show, with the hidden ones beside them. Ann's deletion stood, so those began in the middle, and Cy's unseen word stopped the move from reaching back to the start.

**Fix.** If the passage's first character is hidden, the move starts with what others have typed after that. Its end already did so.

**Cost.** None.

**Tests.** `TestAPasteTakesAllOfAParagraphThatIsMostlyDeleted`.
