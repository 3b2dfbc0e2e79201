# KN7 (also SY26): a laptop's 4,097th manuscript was never saved

**Found by** the outside reviewer who checked 1.0's own notes against the code.

**How it showed.** Its edits were acknowledged, and refused every 30 s for good.

**Cause.** A connection has 4,096 channels, and a laptop never closed one.

**Fix.** When all are taken, the settled manuscript that has gone unused for longest gives up its own. It rests for half
a minute, or until it is edited, and then queues again. So idle manuscripts still move their pins, and are offered after a restore.

**Cost.** On such a laptop an idle manuscript can be behind by that rest, which grows by 10 ms for each one beyond 4,096.

**Tests.** `TestEveryManuscriptOfALaptopIsSynced` in `internal/api`; `TestEveryManuscriptOfALargeLaptopIsSynced` and
`TestIdleManuscriptsTakeTurnsWithTheChannels` in `client`.

**Attacked.** With a restore, and with a service that puts asks off. Both jammed the queue: [BL1](BL1-more-offers-than-channels.md).
