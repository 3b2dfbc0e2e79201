# Ports for a cluster on one machine

CI failed with "bind: address already in use". `stet cluster` checked that some random ports were free, and its nodes
bound them later, so two clusters that started together could pick the same. A node that was being restarted left the
same gap. With the range narrowed to 36 blocks and eight clusters started at once, five times, 21 of the 40 did not start.

| option | |
| --- | --- |
| choose again when a first start fails | leaves the gap at a restart, when laptops already know the address |
| hand listeners to the nodes | the embedded NATS opens its own, and Go passes no extra files to a child on Windows |
| a loopback address for each cluster | macOS has only one, unless root adds more |
| **a reservation for the cluster's life** | 0 of 40 did not start |

Only the last was built (`internal/ports`). The reservation is a UDP socket with the number of the first TCP port. On
Linux the TCP ports also stay bound without listening, so that the kernel gives them to nobody. What is left is a
foreign program that asks for one of those very ports while its node is down.

The store's tests use the same package. `stet-chaos` and the audit need many addresses, and drew a random subnet of
127/8; now they number it after a port that they hold. The browser tests restarted their server on a port that the kernel
had picked and was free to pick again; now it takes a new one, and the laptops' proxies follow it.

## A listener that outlives its Close

CI later failed in the same words, on a reserved port: a test closed a store node and started it again in its own process.
Other tests there start child processes, and from its fork to its exec a child has a copy of every descriptor, so the
closed socket went on listening. A loop of listening and closing failed 0 times in 20,000 alone, and 2,965 times beside a
loop that ran `true`. `tcp.Listen`'s `Close` now shuts the socket down, which reaches every copy: 0 in 20,000.
The test is `TestAClosedListenersPortIsFreeThoughAChildHasItsDescriptor`.
