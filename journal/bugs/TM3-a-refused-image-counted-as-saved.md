# TM3: an image that the text showed and the service had refused counted as saved

**Found by** a tester of the fixes to the store and the servers, on real processes. JavaScript's half was found by reading, and then shown by a test.

**How it showed.** A program added an image and put it in the text at once. The service refused it, as a quota was used up. Go's `WaitSaved` returned nil,
and JavaScript's state was `saved`, until the next round of requests. The laptop kept the image.

**Cause.** A refused image that has been taken out of the text is no longer waited for. Both clients judged that by the text as it was before their requests.

**Fix.** Go reads the text after the refusal, and lets go of no image if an edit places one between that and the write.
JavaScript lets go of none whose record has changed since it read the text, as it does when any tab places the image.

**Tests.** `TestAnImageThatIsShownWhileItIsRefusedStaysUnsent`, in client, and "an image that is put in the text while the service refuses it is not called saved", in web/test/storage.test.ts.

**Cost.** In Go, one more pass over the marks after a refusal.

**Attacked.** On real processes; nothing was found. In Go (30 runs) and under Node (20), with the edit at various times around the refusal, no refused image was called saved. Before the fix, 14 of those 20 were.
Taking the image out of the text ends the wait, and it arrives once the refusal ends. Two tabs were not tried.
