# RS10: a name that 1.0 deleted can get a first comment, which its next manuscript inherits (open)

**How it shows.** As BV2, for a manuscript without comments that was deleted before the upgrade. Deleting the name again erases the comment, and prevents this.

**Cause.** 1.0 did not mark such comments as deleted, and a laptop may make any name that has never existed.

**What was considered.** No fix was built. Erasing whatever comments there are when the name is made again would destroy those that somebody had
put there on purpose, ahead of the text. Refusing the laptop needs the comments' owner to ask the text's before each first edit.

**Test.** `TestANameThatRelease1DeletedGetsNoFirstComment`, in internal/api, marked as a known bug.
