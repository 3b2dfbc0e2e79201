# Dialling, after a zone's loss and in a crowd

## The problem

[On separate machines](a-zone-on-separate-machines.md), a lost zone's last laptops waited until about 6 s and 12 s, and the zone's return stalled saving for 4.7 s. I had blamed the door. The causes were in whom a laptop dials.

## The order of dials

A laptop went through its list by a random stride. Servers are usually listed zone by zone, so a stride of 1 walks through the dead zone: 3 servers in a row of 12, and 15 of 48. Each silent dial doubles the wait,
so those laptops were back after 2, 4.4 and 9.2 s, and at full size only when the zone was.

| option | |
| --- | --- |
| Do not double for the first few dials | Built, and removed. It bounds the tail for any list. But in a crowd it keeps a laptop dialling every 0.6 s at doors that are merely busy; see below. |
| Only strides of a third to two thirds of the list | They leave the zone at once, but the middle servers get twice their share, and the outer none. By arithmetic. |
| Tell laptops the zones | Each application would have to configure that, and a laptop learns only of servers that it has reached. |
| **A random order, whose next server is in another third of the list, and at another place modulo 3** | That is another zone whether three are listed one after the other or in turn, and the load stays even. Any other list is no worse off than by chance. |

## The way back

An invited laptop dialled at random, and found a returned server one time in three. Now it dials the server that it last lost, and a server invites its latest arrivals, which are those.
Spreading goes at a thirtieth a second, where it was a tenth, and waits while the emptiest server is late.

In the simulator, 1,500 laptops use 12 servers, of which the first four fall silent for 20 s (`TestALostZonesLaptopsSoonFindAServerAndLaterGoHome`):

| | the last of 466 has a server after | dials | moves, to bring about 330 back |
| --- | --: | --: | --: |
| by strides | 11 s | 778 | |
| by strides, with three dials that do not double | 6.1 s | 778 | |
| **the new order** | **2.4 s** | **466** | 634 |
| and going home | 2.4 s | 466 | **358** |

The times include up to 1.5 s until a laptop next wants an answer.

## When everybody reconnects

A run at a quarter of full size had all of that, with the dials that do not double. The zone's loss took p99 to 4 s, it was normal after 8 s, and the return did not show. But when all 69,000 laptops reconnected it took 12 s.
Servers and the laptops' machines were out of cores throughout, and the run made 374,000 connections where about 115,000 were needed. A door lets about a thousand in each second, so most first dials are given up.
Each costs a connection and a key pair, and those that are given up during their handshake cost all of that.

So a laptop with no connection now waits the door's whole 5 s at its *second* dial. One silent server may be dead, but the next is in another zone. The first dial's wait is as it was, and so are all waits of a laptop
that holds a silent connection. The price: with a dead zone and a list in no order, one new laptop in nine waits 5.6 s.

With `restart.py laptops`, where 10,000 reconnect to two servers of half a core, that took the dials from 4.5 each to 3.0, and the recovery from 15 s to 13 (single runs).
The rest is work that must be done: in a profile of such a server, half of a handshake is its key exchange, which a resumed session does not spare.

## An outage of the store hung up on everybody

`restart.py stores` had never recovered, and the journal blamed the handshakes without asking why there were any. A server that has not read the revocations for 4.5 s serves nobody, and it did so by closing every connection.
It now keeps them, passes nothing either way, and says that it cannot serve (`relay/distrust.go`).

| `restart.py stores`, 10,000 laptops, single runs | ordinary waits after | dials each | fewest that followed their books |
| --- | --: | --: | --: |
| with resumed sessions | 21 s | 4.4 | 996 |
| and connections kept | **10 s** | 3.1 | 8,225 |

The dials that are left are made during the outage, by laptops that look for a server that can serve. One that cannot could shut its door, and spare the handshake. But a laptop would then wait for a timeout at each cut-off server.

## The door is shared among addresses (DW1)

The newest went first, so one address that sent thousands of hellos a second had every place. A caller's rank is now how many of its source have come after it, with a sixteenth for its network, and the lowest go first.
So honest laptops still go newest first, and a flood has what they leave. A full line drops the oldest of a source that has over its share. A hello that is only replayed is refused before the door.
Counting places by source over time was rejected: it needs a memory that a flood can grow, and the line already has all that matters.

## The first dial still has 1.2 s

A browser cannot see a dial's progress, and one with TLS takes 0.9 s over a link of 300 ms. With 0.6 s, every such laptop would dial twice at each start, and the second dial would now cost it up to 5 s if it met a dead server.
A dead first server is still left within the guarantee's 2 s. So I left it.
