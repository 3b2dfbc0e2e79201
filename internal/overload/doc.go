// Package overload is the one policy by which Stet tells slowness from failure.
//
// A peer that is slow and one that is dead look alike for a while, and so does a healthy peer to a listener that is
// itself behind. Whoever takes slowness for failure redials, resends or hands work over, which makes everything slower.
// So each node knows how late it is, and counts a silence only while it was on time to hear the end of it. See Meter.
//
// The package does no I/O and reads no clock, so it runs unchanged in a server, a browser and the simulator.
package overload
