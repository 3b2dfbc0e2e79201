# HD1: in an old book, a restore or old disks doubled paragraphs and undid deletions

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** A book had had 128 laptops and imports, as most do in time. A backup of some days ago was restored, and a laptop could not be adopted. Or the
store came back with disks of that age, and nobody wrote on them. Either way each paragraph that the lost log had changed was there twice, and its deletions were undone.

**Cause.** Once terms are forgotten, [HA1](HA1-an-adoption-dropped-what-old-disks-had-saved.md), HA3 and HA6 compare the members' rows. They gave up
whenever a row might have been forgotten, and in an old book one always has been.

**Fix.** `Ledger.forgotOnlySharedEdits`. A stream that both ledgers have, by one writer, shows a cut that both logs have had. A row whose stream ended before
that cut may be missing. The other ledger, in turn, must not have forgotten a later editor. The first rule for that compared the rows' order and the cuts' dates.

**Tests.** `TestAnOldBookComesBackExactlyAfterOldDisks` and `TestALateLaptopFindsTheBaseOfAnOlderBackupOfAnOldBook`, in client;
`TestTheLostLogOfAnOldBookCountsNoEditThatWasMadeOnOldDisks`, in manuscriptlog. [HD2](HD2-the-lost-log-forgot-the-last-editors.md) is what is left.

**Attacked.** The simulator with `-aged` passed new seeds: those with rollbacks from 770001 to 772500, and 500 each with restores and `-dense`.

**Attacked.** Two logs that both forget their only writer: saved words were lost. [CF1](CF1-a-guess-from-rows-lost-saved-words.md) has the narrower rule that replaces the dates.
