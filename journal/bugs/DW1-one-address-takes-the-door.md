# DW1: one address that floods a server with TLS hellos takes its places for new connections (fixed)

**Cause.** The door served the newest caller first, and the gate that is fair among addresses came after it.

**Fix.** [Sources take turns](../dialling-after-a-zone.md#the-door-is-shared-among-addresses-dw1), and a replayed hello is refused before the door.

**Tests.** `TestAFloodGetsOnlyThePlacesThatNobodyElseWants` in `internal/overload`, and `TestHellosThatTheGateRefusesTakeNoPlaceAtTheDoor` in `internal/socket`.
