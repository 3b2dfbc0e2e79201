# NS1: with zones a, a and b, losing b stopped all saving

**Found by** the tester of the cluster under stress, on real processes.

**How it showed.** The two living nodes owned every partition, but both servers said that they were cut off, and turned every laptop away.

**Cause.** A node dropped the servers' echoes whenever it heard no other zone. That was a guess at having no majority.

**Fix.** It drops them only if it also hears no majority of the voters of any of its groups.

**Cost.** None while another zone is heard.

**Test.** `TestAZoneThatHasAMajorityIsNotCutOff`.
