// Package overload is the one policy by which Stet tells slowness from failure.
//
// A peer that is slow and one that is dead look alike for a while, and so does a healthy peer to a listener that is
// itself behind. Whoever takes slowness for failure redials, resends or hands work over, which makes everything slower.
// These rules keep that from happening:
//
//	admitted work comes first                            Door for connections, Line for calls
//	a slow answer makes the sender send less             MayPush, Window, Congestion
//	a connection is kept until another has answered      replica.Connection
//	only silence that was listened to is failure         Meter
//	load moves a step at a time, to where there is room  Spread for laptops, placement.go for partitions
//	a reader that is far behind asks again               Lag
//
// The package does no I/O and reads no clock, so it runs unchanged in a server, a browser and the simulator.
package overload
