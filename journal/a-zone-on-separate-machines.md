# A zone's loss on separate machines, at a quarter of the full size

## The question

[At full size](where-the-time-goes.md), the loss of one zone stopped saving in the other two. The door, the laptops' new way of dialling and placement by load have been tried only on one machine,
where a network costs nothing, all nodes pause together, and a silent peer is only a stopped process. Do they hold when the machines are separate, uneven and a few milliseconds apart?

The smallest cluster that can say has two store nodes in each zone, and as many laptops on each server as at full size: 6 store nodes of 4 cores, 12 servers of 3, 12 machines of laptops, and a bucket.
