package overload

import "github.com/stetsync/stet/internal/flaw"

// pushesInFlight lets a typist's keys go one by one for as long as answers come within two of them.
const pushesInFlight = 2

// MayPush reports whether a laptop with so many unanswered pushes may send one that has room for more keys.
//
// A push costs a server about the same whether it holds one key or fifty. So keys gather while answers are slow, and a
// service that falls behind gets fewer pushes, without anybody measuring anything.
func MayPush(inFlight int) bool { return inFlight < pushesInFlight || flaw.Planted(flaw.PushEachKey) }
