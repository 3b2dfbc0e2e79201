# QG4: striking one citation struck the shared note

**Found by** the tester of the fixes to files and versions.

**How it showed.** One of a note's two references was deleted in Word with Track Changes on, and the note came back struck out.

**Cause.** Word strikes that reference's copy of the note, which was taken for a rewording.

**Fix.** A copy that is struck with its reference says nothing about the note, while another reference stands.

**Cost.** None.

**Tests.** `TestStrikingOneOfTwoCitationsLeavesTheNote`.
