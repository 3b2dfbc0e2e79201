# ZS3: a laptop that has often restarted is told that the service has forgotten it

**Found by** the simulator: `make sim`, seed 68398 of the first 100,000. It has not been shown on real processes.

**How it shows.** A laptop writes in many runs while it is away. A backup is restored, and a co-editor's state is adopted. The laptop's edits are logged, and it then gets a fallback's notice without cause.

**Likely cause,** by reading. The third fix for [NB1](NB1-a-longer-stream-stood-for-another.md) tells a laptop whose writer an adopted log has forgotten (`mayLackOwnEdits`), so that it keeps a copy.
Here the log forgot that writer only because the laptop's own later runs pushed it out.

**No fix was tried.** It was found last.

**Test.** `TestALaptopThatHasOftenRestartedIsNotToldThatItWasForgotten` replays the seed, and is expected to fail. The simulator's check is unchanged.

**Closed in 1.2** by [histories that have ids](../histories-have-ids.md).
