# EG2. A sentence that one writer replaces while another moves it ends as "DBirds sing. ogs bark."

**Found by** the tester of the engine, on real processes.

**How it showed.** Ben, offline, replaces "Dogs bark. " by "Birds sing. ". Ann moves that sentence, or only its first word. Ben returns. The result: "DBirds sing. ogs bark. ", and "cdog ran offat".

**Cause,** in release 1.2. The new text is stored after the first old character (`resolver.insert`, as in EG1), and the move's Keep then cancels the Hide around it.

**Fix.** A correction goes inside what it replaces, and co-editors type after the hidden rest; see [rule 7](../what-writers-mean.md), which also has the costs and what failed.

**Test.** `TestLaws`, "corrections follow moves".
