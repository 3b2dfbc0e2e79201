#!/usr/bin/env python3
"""zone.py [LAPTOPS KEYS_PER_S]: one of three store nodes and one of three servers fall silent from second 10 to 25.

Each node has one core, and the load should keep the servers about 70% busy. Laptops use TLS, and know all three servers.
"""

import signal
import sys

from rig import Cluster, Group, bound, finish, names, owned_by, partition, say

laptops, rate = map(int, sys.argv[1:] or ["9000", "13500"])
silent, back, end = 10, 25, 45
c = Cluster([[0], [1], [2]], [[3], [4], [5]], tls=True)
lost = owned_by(c.stores[0])
groups: list[Group] = []
for order in (0, 1, 2), (0, 2, 1), (1, 2, 0), (1, 0, 2), (2, 1, 0), (2, 0, 1):
    books = names("".join(map(str, order)) + "-", laptops // 24)
    for moves in False, True:
        mine = [name for name in books if (partition(name) in lost) == moves]
        kind = "displaced" if order[0] == 0 else "orphaned" if moves else "untouched"
        servers, share = [c.servers[i].http for i in order], len(mine) * 4 / laptops
        groups.append(dict(name=f"{kind} {len(groups)}", names=mine, writers=4, rate=[[0, rate * share]], servers=servers, inorder=True))
s = c.swarm(end, *groups)
zone = [c.stores[0], c.servers[0]]
s.at(silent)
before = c.takeovers()
for n in zone:
    n.kill(signal.SIGSTOP)
s.at(back)
takeovers = c.takeovers() - before
for n in zone:
    n.kill(signal.SIGCONT)
s.at(end - 1)
spread = [n.metric("laptops") for n in c.servers]
s.end()


def named(kind: str) -> list[str]:
    return [g["name"] for g in groups if g["name"].startswith(kind)]


def worst(kind: str, a: int, b: int, share: float = 1) -> float:
    """The longest wait to be saved in any of those groups, in ms, or the highest of their percentiles."""
    return max(s.ms(g, "saved", a, b, [share])[0] for g in named(kind))


def dials(kind: str) -> int:
    return sum(s.total(g, "dials", silent, back) for g in named(kind))


displaced = sum(4 * len(g["names"]) for g in groups if g["name"].startswith("displaced"))
say("before", p99_ms=worst("", 3, silent - 1, 0.99), longest_ms=worst("", 3, silent - 1), cores=s.cores(3, silent - 1))
say(
    "silent",
    longest_ms={kind: str(worst(kind, silent - 1, back - 1)) for kind in ("untouched", "orphaned", "displaced")},
    dials_each=dials("displaced") / displaced,
    others_dials=dials("untouched") + dials("orphaned"),
    takeovers=takeovers,
    lag=max(s.ms(g, "lag", silent, back)[1] for g in named("")),
    cores=s.cores(silent + 5, back),
)
say("back", longest_ms=worst("", back, end), p99_ms=worst("", back, end, 0.99), laptops=spread)
bound(dials("untouched") + dials("orphaned") == 0, "the laptops of the other servers keep their connections")
bound(worst("untouched", silent - 1, back - 1) < 1000, "their saves in surviving partitions never wait 1 s")
bound(worst("", silent - 1, back - 1) <= 3000, "all save within 3 s")
bound(dials("displaced") <= 1.3 * displaced, "a displaced laptop dials at most 1.3 times")
bound(takeovers <= len(lost), "no partition moves that need not")
bound(worst("", back, end) < 500, "the return stalls nobody for 500 ms")
finish()
