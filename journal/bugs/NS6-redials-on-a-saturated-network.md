# NS6: while the servers' networks are saturated, laptops keep dialing again (open)

**Found by** a run of the fleet (KN141), and repeated by the tester of the cluster under stress.

**How it shows.** With a quarter of the packets that the servers need, 400 laptops dial about 4,000 times in a minute. Nothing is lost.

**Cause.** A laptop leaves a server after 0.8 s of silence, which the guarantee for a lost server needs. One silence cannot tell a dead server from a saturated one.

**What was tried.** A laptop that had given up as many servers as it has kept its doubled patience until answers were prompt again. The dials fell from 894 in the first 5 s to 154 in the last,
but they still came to 3,955, and only 226 laptops followed their books at the end. It also broke `TestLosingOneServerAfterAnotherTakesNoLongerEachTime`. It was undone.

**What is left to try.** Keep the old connection until a new one has answered. Every host of a `Connection` would have to hold two sockets. That should keep laptops following, but each
silence would still cost a dial, so it may not meet the case's bound of one for each laptop.

**Test.** The case NS6 in `testdata/cases`, which is expected to fail.
