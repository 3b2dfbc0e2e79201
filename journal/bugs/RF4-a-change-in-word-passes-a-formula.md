# RF4: a change in Word passes a formula

**Found by** the tester of the clients. Release 1.2 has it too.

**How it shows.** "If ⟨math⟩, then" is exported to Word, which lacks the node, and the comma is made a semicolon. The book then reads "If ;⟨math⟩ then", and `lost` is empty.

**Likely cause.** `Carry` in `textdiff/carry.go` transforms the file's patch so that its insertions come before what the file lacks. That also holds for one that replaces the text after such a node.

**Open.** It was found too late for an attempt.

**Test.** `TestAChangeInWordStaysBehindANodeThatWordLacks` is expected to fail.
