# PW8: a small edit stored the CR of Windows line ends

**Found by** the tester of writing in the editor.

**How it showed.** Each new paragraph ended in an unseen U+000D, which a writer's next key turned into a line break.

**Cause.** An edit's words were split at the newline alone, and only U+FFFD was refused.

**Fix.** An edit that adds a carriage return or a zero byte gets 400. Dropping the CR would shift a stream's offsets, and a chunk can end between the two.

**Cost.** A program with Windows line ends has to change them.

**Test.** `TestAnEditWithANullOrACarriageReturnIsRefused`.
