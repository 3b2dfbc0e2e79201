# Faults on separate machines

> These runs were of code from before 1.0. [The current results](../../docs/results.md#faults) replace them.

**Through 102 faults at 22,000 edits/s, nothing was lost, wrong, doubled or refused, and no stall was over its limit.**
That was shown twice, in runs 6 and 7. Run 8 repeats eleven faults after one more change to the servers.

| what was lost | run | trials | median stall, ms | longest, ms | longest once mended, ms | limit, ms |
| --- | --: | --: | --: | --: | --: | --: |
| a server | 8 | 9 | 932 | **1,579** | 360 | 2,000 |
| | 7 | 34 | 1,176 | 1,356 | 1,033 | |
| | 6 | 34 | 959 | 1,538 | 276 | |
| the store's leader | 7 | 29 | 877 | **1,583** | 507 | 3,000 |
| | 6 | 23 | 958 | 1,337 | 211 | |
| another store node | 7 | 11 | 127 | 245 | **565** | 3,000 |
| | 6 | 17 | 116 | 207 | 462 | |

No local acknowledgement took more than 217 ms in run 7, or 483 ms in run 6, even with the whole cluster down, except on
laptops that were themselves paused or had a full disk. In those runs 699 and 669 edits that had not been acknowledged died
with their laptops' power, as they may. At the end no replica kept a tombstone or a root, and each store node's files
came to 7.4 MB.

| run | commit | faults | edits | cuts | edits that missed a cut | readings checked | lost, wrong, doubled or refused | trials over their limit |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| 8 | bd4e879 | 11 | 1,845,551 | 6,742 | 121,533 | 12,999 | 0 | 0 |
| 7 | d26ac55 | 102 | 19,913,236 | 67,995 | 1,362,981 | 61,547 | 0 | 0 |
| 6 | 28889c4 | 102 | 19,924,427 | 68,123 | 1,338,661 | 61,576 | 0 | 0 |
| 5 | 9d5d75e | 16 | 2,680,620 | 6,155 | 145,732 | 15,245 | 0 | 0 |
| 4 | d763299* | 101 | 21,359,390 | 63,808 | 1,347,287 | 65,407 | 0 | 8 |
| 3 | 94eb38d | 22 | 9,192,188 | 26,813 | 647,859 | 32,710 | 0 | 3 |
| 2 | 3407f8a* | 11 | 4,343,706 | 13,287 | 260,823 | 19,690 | 0 | 1 |
| 1 | caf8a9f* | 11 | 6,019,793 | 16,184 | 362,141 | 24,191 | 0 | 3 |

\* Built just before that commit was rebased, so it may lack other work of the same few minutes. Run 4's parent was 758a825.

Runs 1 to 5 had servers of half the size, which were saturated with one down. In run 4, 8 of 34 server trials missed their
2 s, by up to 1.5 s. Runs 6 and 7 repeat its faults on later code and larger servers, so they do not show that servers so
small would now keep the limit. [Every trial of runs 1 to 6](faults-earlier.md) is listed too, and
[the journal](../faults.md) tells what each run taught.

## The machines and the load

Nine virtual machines (AMD EPYC): three stores and four servers of 4 cores each, and two of 8 for the laptops. Runs 6 to 8
took 28.8 core-hours. Traffic passed through tunnels that use the machines' cores, and with that the servers were about a
third busy by their own count, and over half by their host's. Such machines differ in speed by up to a factor of two.

Each laptop machine ran `stetlab chaos laptops N --manuscripts 1000 --processes 3 --rate 11000` for N from 0 to 2: in all 3,000
laptops, and 2,000 manuscripts of about 2,000 characters with three writers each. One laptop in five kept going offline for up
to 30 s. Servers had `--erase-within 60s --settle 5s`, and stores `--sweep 15s`. [The guarantees](../../docs/guarantees.md) give the
commands and say what is checked. A power loss dropped every unsynced write; the record was on a disk that it spared.
A full disk was kept full by a process that took whatever was freed. Each run began with empty disks.

A stall is the longest that an edit on a connected laptop waited to be saved, from when it was due. It is put under the
fault, or the time after it, in which the edit was due. Edits from before a laptop's restart are checked but not timed, and
a laptop without power types nothing, so "saved/s" is lower in those rows. "Backlog gone" counts any wait over 250 ms.
"Leader" means of the partitions' logs. Every server owns a quarter of the partitions. Only the loss of one server or one
store node has a limit.

## Run 7: every fault

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| full disk | laptops 1 | 10.0 | 10086 | 47 | 11315 | 10065 | 20807 |  |
| power loss | server 0 | 5.0 | 1122 | 213 | 1245 | 15 | 22082 |  |
| power loss | store 0 (leader) | 5.0 | 699 | 49 | 969 | 14 | 22265 |  |
| pause | server 1 | 5.0 | 1181 | 259 | 1995 | 14 | 22215 |  |
| pause | store 1 (leader) | 5.0 | 1131 | 114 | 1330 | 20 | 21668 |  |
| cut off | server 2 | 5.0 | 1142 | 257 | 1862 | 13 | 21765 |  |
| cut off | store 0 (leader) | 5.0 | 1117 | 155 | 1291 | 108 | 22111 |  |
| one-way: it cannot send | server 3 | 5.0 | 1200 | 216 | 1926 | 38 | 22009 |  |
| one-way: it cannot hear | store 1 (leader) | 5.0 | 1085 | 126 | 1257 | 26 | 22282 |  |
| cut off from the store | server 0 | 5.0 | 972 | 292 | 1193 | 13 | 21579 |  |
| power loss | laptops 0 | 3.0 | 158 | 115 | 0 | 17 | 16523 |  |
| power loss | everything | 3.0 | 46 | 2152 | 0 | 88 | 15270 |  |
| clocks an hour ahead or behind, for 26 s | six machines | 5.0 | 66 | 0 | 0 | 15 | 21192 |  |
| power loss, clocks off | server 1 | 4.0 | 934 | 251 | 1185 | 30 | 20930 |  |
| power loss, clocks off | store 0 (leader) | 4.0 | 782 | 108 | 979 | 33 | 21786 |  |
| full disk | store 1 (leader) | 10.0 | 105 | 87 | 0 | 40 | 22231 |  |
| full disk | laptops 1 | 10.0 | 7082 | 59 | 11355 | 7051 | 21684 |  |
| full disk | all stores | 8.0 | 9080 | 151 | 9494 | 195 | 21684 |  |
| no majority: each store alone | all stores | 5.0 | 5921 | 81 | 6158 | 93 | 22337 |  |
| split from the other stores and server | store 0 and 3 servers | 5.0 | 6710 | 819 | 6909 | 99 | 21905 |  |
| split from the majority | store 1 and server 0 | 5.0 | 5610 | 272 | 5746 | 50 | 22712 |  |
| long pause | server 2 | 20.0 | 1177 | 220 | 1871 | 52 | 21815 |  |
| long pause | store 0 | 20.0 | 127 | 108 | 0 | 21 | 22098 |  |
| power loss | store 2 (leader) | 4.0 | 781 | 60 | 925 | 20 | 21615 |  |
| power loss | server 0 | 4.0 | 1085 | 263 | 1310 | 14 | 21889 |  |
| power loss | store 0 (leader) | 4.0 | 802 | 114 | 951 | 42 | 22659 |  |
| power loss | server 1 | 4.0 | 1356 | 259 | 1495 | 40 | 21797 |  |
| power loss | store 1 (leader) | 4.0 | 772 | 123 | 877 | 24 | 21755 |  |
| power loss | server 2 | 4.0 | 937 | 249 | 1146 | 14 | 21683 |  |
| pause | store 2 | 4.0 | 189 | 130 | 0 | 15 | 22152 |  |
| pause | server 3 | 4.0 | 1190 | 244 | 1958 | 101 | 21894 |  |
| pause | store 0 (leader) | 4.0 | 1012 | 152 | 1209 | 19 | 21720 |  |
| pause | server 0 | 4.0 | 1185 | 218 | 2099 | 18 | 22506 |  |
| cut off | store 1 (leader) | 4.0 | 1142 | 104 | 1259 | 16 | 21845 |  |
| cut off | server 1 | 4.0 | 939 | 259 | 1747 | 14 | 21929 |  |
| one-way: it cannot send | store 2 | 4.0 | 245 | 116 | 0 | 16 | 22180 |  |
| one-way: it cannot hear | server 2 | 4.0 | 1227 | 226 | 1835 | 31 | 22094 |  |
| power loss | store 0 (leader) | 4.0 | 877 | 143 | 963 | 53 | 21592 |  |
| power loss | server 3 | 4.0 | 1314 | 322 | 1438 | 15 | 22648 |  |
| power loss | store 1 (leader) | 4.0 | 794 | 144 | 1100 | 21 | 21623 |  |
| power loss | laptops 1 | 1.0 | 65 | 127 | 0 | 15 | 17644 |  |
| power loss | all stores | 1.0 | 3046 | 61 | 3343 | 45 | 21415 |  |
| power loss | everything | 1.0 | 37 | 2415 | 0 | 172 | 17327 |  |
| power loss | store 0 (leader) | 4.0 | 707 | 59 | 876 | 18 | 21055 |  |
| power loss | server 0 | 4.0 | 1214 | 251 | 1398 | 25 | 21113 |  |
| power loss | store 1 (leader) | 4.0 | 702 | 125 | 946 | 25 | 21382 |  |
| pause | server 1 | 4.0 | 1201 | 238 | 1971 | 16 | 22182 |  |
| power loss | store 2 | 4.0 | 110 | 98 | 0 | 16 | 22075 |  |
| power loss | server 2 | 4.0 | 980 | 285 | 1118 | 28 | 22136 |  |
| cut off | store 0 (leader) | 4.0 | 1359 | 142 | 1542 | 26 | 22080 |  |
| cut off | server 3 | 4.0 | 1201 | 185 | 1873 | 18 | 21760 |  |
| pause | store 1 (leader) | 4.0 | 1155 | 507 | 4506 | 30 | 21759 |  |
| power loss | laptops 0 | 1.0 | 56 | 128 | 0 | 14 | 17289 |  |
| cut off from the other stores | store 2 | 4.0 | 97 | 97 | 0 | 15 | 21793 |  |
| power loss | server 1 | 4.0 | 846 | 1033 | 1076 | 88 | 21457 |  |
| power loss | store 0 (leader) | 4.0 | 752 | 113 | 2185 | 76 | 21724 |  |
| pause | server 2 | 4.0 | 1209 | 278 | 1794 | 13 | 21509 |  |
| power loss | store 1 (leader) | 4.0 | 784 | 140 | 944 | 23 | 21870 |  |
| one-way: it cannot send | server 0 | 4.0 | 1175 | 203 | 1835 | 16 | 22552 |  |
| pause | store 2 | 4.0 | 159 | 565 | 0 | 22 | 21783 |  |
| power loss | server 3 | 4.0 | 1238 | 335 | 1386 | 44 | 22164 |  |
| one-way: it cannot hear | store 0 (leader) | 4.0 | 1078 | 122 | 1247 | 42 | 21619 |  |
| cut off from the store | server 1 | 4.0 | 1091 | 237 | 1274 | 15 | 22091 |  |
| cut off | store 1 (leader) | 4.0 | 1246 | 93 | 1466 | 19 | 21479 |  |
| power loss | server 2 | 4.0 | 854 | 225 | 1026 | 16 | 22399 |  |
| power loss | store 2 | 4.0 | 209 | 98 | 0 | 17 | 22323 |  |
| pause | server 0 | 4.0 | 1137 | 255 | 1779 | 17 | 22272 |  |
| pause | store 0 (leader) | 4.0 | 1091 | 107 | 1366 | 38 | 21515 |  |
| power loss | laptops 1 | 1.0 | 96 | 154 | 0 | 36 | 17667 |  |
| power loss | store 1 (leader) | 4.0 | 704 | 55 | 866 | 28 | 21951 |  |
| pause | server 3 | 4.0 | 1183 | 256 | 2257 | 15 | 21393 |  |
| cut off | store 2 | 4.0 | 104 | 83 | 0 | 18 | 21470 |  |
| power loss | server 1 | 4.0 | 1209 | 248 | 1353 | 43 | 21455 |  |
| power loss | store 0 (leader) | 4.0 | 1049 | 114 | 1304 | 51 | 21983 |  |
| cut off | server 2 | 4.0 | 1208 | 241 | 1887 | 14 | 21884 |  |
| one-way: it cannot send | store 1 (leader) | 4.0 | 1583 | 148 | 1772 | 16 | 22252 |  |
| power loss | server 0 | 4.0 | 889 | 277 | 1036 | 14 | 22285 |  |
| power loss | store 2 | 4.0 | 178 | 120 | 0 | 16 | 21988 |  |
| power loss | all servers | 1.0 | 3463 | 101 | 3754 | 38 | 21771 |  |
| pause | all stores | 3.0 | 5229 | 65 | 5438 | 40 | 22202 |  |
| power loss | all laptops | 1.0 | 37 | 110 | 0 | 22 | 12706 |  |
| power loss | everything | 1.0 | 43 | 2255 | 0 | 103 | 17654 |  |
| destroyed, and replaced by an empty one | store 2 | 39.3 | 88 | 54 | 0 | 66 | 21728 |  |
| power loss | store 0 (leader) | 4.0 | 784 | 68 | 912 | 23 | 21636 |  |
| power loss | server 0 | 4.0 | 977 | 326 | 1058 | 60 | 21766 |  |
| power loss | store 1 (leader) | 4.0 | 878 | 174 | 991 | 75 | 21914 |  |
| pause | server 1 | 4.0 | 1221 | 295 | 1922 | 18 | 22200 |  |
| pause | store 2 | 4.0 | 107 | 106 | 0 | 20 | 21998 |  |
| power loss | server 2 | 4.0 | 1105 | 265 | 1215 | 17 | 22520 |  |
| cut off | store 0 (leader) | 4.0 | 1481 | 128 | 1605 | 85 | 21704 |  |
| power loss | server 3 | 4.0 | 880 | 262 | 1082 | 71 | 21892 |  |
| power loss | store 1 (leader) | 4.0 | 820 | 140 | 1046 | 43 | 22423 |  |
| power loss | laptops 0 | 1.0 | 129 | 123 | 0 | 19 | 13063 |  |
| pause | laptops 1 | 3.0 | 3166 | 71 | 3671 | 3073 | 21653 |  |
| power loss | laptops 1 | 1.0 | 43 | 45 | 0 | 20 | 14518 |  |
| power loss | all servers | 1.0 | 3628 | 64 | 3780 | 37 | 21143 |  |
| power loss | all stores | 1.0 | 3311 | 111 | 3373 | 83 | 21078 |  |
| power loss | everything | 1.0 | 41 | 757 | 0 | 34 | 7462 |  |
| power loss | everything | 1.0 | 38 | 2106 | 0 | 145 | 14023 |  |
| power loss | all laptops | 1.0 | 44 | 56 | 0 | 18 | 7853 |  |
| no majority: each store alone | all stores | 2.0 | 3783 | 232 | 3904 | 217 | 21311 |  |
| power loss | everything | 1.0 | 38 | 996 | 0 | 105 | 16417 |  |

## Run 8: after relays were made to find a new owner sooner

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| power loss | server 0 | 4.0 | 926 | 263 | 1129 | 14 | 20985 |  |
| pause | server 1 | 4.0 | 1194 | 201 | 1817 | 26 | 20978 |  |
| power loss | server 2 | 4.0 | 825 | 232 | 1058 | 14 | 20952 |  |
| cut off | server 3 | 4.0 | 932 | 204 | 1827 | 14 | 21725 |  |
| power loss | server 1 | 4.0 | 903 | 344 | 1102 | 16 | 22045 |  |
| one-way: it cannot send | server 0 | 4.0 | 1119 | 239 | 1929 | 16 | 22190 |  |
| power loss | server 3 | 4.0 | 877 | 320 | 989 | 15 | 22438 |  |
| one-way: it cannot hear | server 2 | 4.0 | 1579 | 360 | 1916 | 62 | 21709 |  |
| pause | server 0 | 4.0 | 1368 | 230 | 1835 | 16 | 21564 |  |
| power loss | all servers | 1.0 | 3693 | 135 | 3854 | 19 | 21702 |  |
| power loss | everything | 1.0 | 38 | 645 | 0 | 86 | 13873 |  |

## On one machine


`make chaos` at 374f9e9 passed its 62 faults, with 1.3 million edits. This is `make trials` at that commit, at 3,000 edits/s, on
32 cores that other work kept at a load average above 100.

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| mute leader | store2 | 5.2 | 1065 | 94 | 1193 | 69 | 1889 |  |
| pause server | server2 | 5.2 | 969 | 615 | 1693 | 81 | 1916 |  |
| kill follower | store1 | 5.3 | 389 | 720 | 1791 | 486 | 1940 |  |
| deafen leader | store0 | 5.3 | 2260 | 1209 | 5468 | 370 | 2005 |  |
| kill leader | store1 | 5.3 | 936 | 161 | 4915 | 307 | 2018 |  |
| drain leader | store0 | 5.3 | 158 | 206 | 0 | 166 | 1918 |  |
| cut server from store | server1 | 5.2 | 1338 | 1255 | 4384 | 213 | 2074 |  |
| deafen server | server1 | 5.2 | 1290 | 562 | 1365 | 62 | 1965 |  |
| cut off server | server0 | 5.2 | 1201 | 396 | 1510 | 99 | 2020 |  |
| mute server | server0 | 5.2 | 1405 | 231 | 1480 | 52 | 1995 |  |
| pause leader | store1 | 5.2 | 1045 | 213 | 1207 | 61 | 1990 |  |
| pause follower | store1 | 5.2 | 162 | 370 | 0 | 32 | 1998 |  |
| cut off leader | store0 | 5.2 | 1600 | 261 | 5354 | 102 | 2052 |  |
| kill server | server0 | 5.2 | 994 | 416 | 1098 | 69 | 2058 |  |
| cut off follower | store0 | 5.2 | 344 | 144 | 219 | 75 | 1922 |  |
| drain server | server1 | 6.3 | 585 | 1521 | 1253 | 79 | 1984 |  |
| cut leader from followers | store2 | 5.2 | 1525 | 190 | 1634 | 75 | 1973 |  |
