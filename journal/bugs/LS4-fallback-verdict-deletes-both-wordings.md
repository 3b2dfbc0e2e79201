# LS4: a fallback's verdict and a co-editor's deleted both wordings

**Found by** the tester of laptops' storage.

**How it showed.** Ann, retired, accepted a suggestion that Ben rejected offline. The text read "It  hard."

**Cause.** The fallback made edits again from a Delta. So a Hide became a final Delete, and a Keep was left out.

**Fix.** `internal/replica/remake.go` reads each character's unsent claims, and hides and keeps with the same ones. It finds the characters as a format is placed. One whose claim it cannot find is hidden, which keeps more than deleting does.

**Cost.** A fallback with such edits compares the paragraphs up to twice more.

**Test.** `TestAFallbackHidesAndKeepsAsTheLaptopDid` compares each case with the exact merge.
