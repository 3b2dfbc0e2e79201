# The last run at full size

## The questions

1. Sessions now outlive a change of owner, presence is kept at the owner, and cuts borrow idle cores. On separate, uneven machines, are
   [the waits after a zone's loss and a reconnection](a-zone-on-separate-machines.md) shorter, and is the library written fast enough for a run at full size to be afforded?
   The smallest cluster that can say is that entry's: a quarter of the size, on 31 machines.
2. Where does the time of release 1.4 go at full size, beside [the first table](where-the-time-goes.md)? Only the full size can say.
