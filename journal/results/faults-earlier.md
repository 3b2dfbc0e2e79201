# Faults on separate machines: earlier runs

> These runs were of code from before 1.0. [The current results](../../docs/results.md#faults) replace them.

[The results](faults.md) have each run's commit and totals, and describe the load and the columns.

## Run 6

The machines and the faults are those of run 7.

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| full disk | laptops 1 | 10.0 | 10126 | 43 | 11377 | 10094 | 20860 |  |
| power loss | server 0 | 5.0 | 1059 | 230 | 1240 | 21 | 21980 |  |
| power loss | store 0 | 5.0 | 92 | 101 | 0 | 14 | 22224 |  |
| pause | server 1 | 5.0 | 1013 | 216 | 1863 | 15 | 22379 |  |
| pause | store 1 | 5.0 | 97 | 305 | 0 | 70 | 21531 |  |
| cut off | server 2 | 5.0 | 939 | 220 | 2061 | 54 | 21756 |  |
| cut off | store 0 (leader) | 5.0 | 1289 | 65 | 1494 | 62 | 22226 |  |
| one-way: it cannot send | server 3 | 5.0 | 934 | 253 | 1979 | 21 | 21933 |  |
| one-way: it cannot hear | store 1 | 5.0 | 207 | 73 | 0 | 17 | 22314 |  |
| cut off from the store | server 0 | 5.0 | 1067 | 248 | 1264 | 13 | 21652 |  |
| power loss | laptops 0 | 3.0 | 148 | 108 | 0 | 18 | 15795 |  |
| power loss | everything | 3.0 | 35 | 1239 | 0 | 85 | 14851 |  |
| clocks an hour ahead or behind, for 26 s | six machines | 5.0 | 51 | 0 | 0 | 59 | 21226 |  |
| power loss, clocks off | server 1 | 4.0 | 966 | 221 | 1245 | 116 | 20970 |  |
| power loss, clocks off | store 0 | 4.0 | 148 | 93 | 0 | 53 | 21676 |  |
| full disk | store 1 | 10.0 | 49 | 67 | 0 | 23 | 22258 |  |
| full disk | laptops 1 | 10.0 | 10097 | 38 | 11368 | 10079 | 21595 |  |
| full disk | all stores | 8.0 | 8955 | 534 | 9293 | 483 | 21766 |  |
| no majority: each store alone | all stores | 5.0 | 6317 | 68 | 6542 | 131 | 22248 |  |
| split from the other stores and server | store 0 and 3 servers | 5.0 | 5770 | 302 | 5964 | 51 | 22014 |  |
| split from the majority | store 1 and server 0 | 5.0 | 6220 | 204 | 6386 | 51 | 22683 |  |
| long pause | server 2 | 20.0 | 915 | 235 | 1769 | 18 | 21848 |  |
| long pause | store 0 (leader) | 20.0 | 1146 | 123 | 1355 | 53 | 22083 |  |
| power loss | store 2 | 4.0 | 55 | 82 | 0 | 18 | 21672 |  |
| power loss | server 0 | 4.0 | 989 | 232 | 1174 | 103 | 21911 |  |
| power loss | store 0 | 4.0 | 177 | 103 | 0 | 43 | 22607 |  |
| power loss | server 1 | 4.0 | 842 | 200 | 1105 | 18 | 21803 |  |
| power loss | store 1 (leader) | 4.0 | 662 | 104 | 932 | 39 | 21795 |  |
| power loss | server 2 | 4.0 | 831 | 218 | 1080 | 23 | 21705 |  |
| pause | store 2 | 4.0 | 188 | 279 | 0 | 27 | 22039 |  |
| pause | server 3 | 4.0 | 991 | 262 | 1984 | 19 | 21939 |  |
| pause | store 0 (leader) | 4.0 | 1102 | 149 | 1252 | 43 | 21772 |  |
| pause | server 0 | 4.0 | 1064 | 239 | 1868 | 20 | 22635 |  |
| cut off | store 1 (leader) | 4.0 | 1057 | 138 | 1266 | 50 | 21641 |  |
| cut off | server 1 | 4.0 | 1009 | 232 | 1917 | 20 | 22055 |  |
| one-way: it cannot send | store 2 | 4.0 | 169 | 106 | 0 | 16 | 22037 |  |
| one-way: it cannot hear | server 2 | 4.0 | 1319 | 268 | 1811 | 85 | 22197 |  |
| power loss | store 0 (leader) | 4.0 | 949 | 154 | 1055 | 48 | 21545 |  |
| power loss | server 3 | 4.0 | 997 | 267 | 1162 | 18 | 22562 |  |
| power loss | store 1 (leader) | 4.0 | 771 | 127 | 912 | 58 | 21710 |  |
| power loss | laptops 1 | 1.0 | 105 | 98 | 0 | 16 | 17503 |  |
| power loss | all stores | 1.0 | 3326 | 43 | 3478 | 70 | 21407 |  |
| power loss | everything | 1.0 | 36 | 805 | 0 | 29 | 17103 |  |
| power loss | store 0 (leader) | 4.0 | 670 | 52 | 808 | 37 | 21063 |  |
| power loss | server 0 | 4.0 | 858 | 262 | 1095 | 18 | 21011 |  |
| power loss | store 1 (leader) | 4.0 | 839 | 145 | 1016 | 15 | 21501 |  |
| pause | server 1 | 4.0 | 1136 | 239 | 1742 | 18 | 22148 |  |
| power loss | store 2 | 4.0 | 116 | 93 | 0 | 15 | 22139 |  |
| power loss | server 2 | 4.0 | 806 | 182 | 981 | 32 | 22145 |  |
| cut off | store 0 (leader) | 4.0 | 1060 | 154 | 1245 | 25 | 22088 |  |
| cut off | server 3 | 4.0 | 952 | 252 | 1906 | 17 | 21612 |  |
| pause | store 1 (leader) | 4.0 | 1289 | 158 | 1291 | 53 | 21881 |  |
| power loss | laptops 0 | 1.0 | 168 | 111 | 0 | 15 | 16917 |  |
| cut off from the other stores | store 2 | 4.0 | 56 | 65 | 0 | 17 | 21802 |  |
| power loss | server 1 | 4.0 | 900 | 252 | 1035 | 25 | 21434 |  |
| power loss | store 0 (leader) | 4.0 | 958 | 137 | 962 | 29 | 21759 |  |
| pause | server 2 | 4.0 | 993 | 218 | 1979 | 17 | 21534 |  |
| power loss | store 1 (leader) | 4.0 | 699 | 100 | 1012 | 44 | 21773 |  |
| one-way: it cannot send | server 0 | 4.0 | 1538 | 223 | 1983 | 16 | 22550 |  |
| pause | store 2 | 4.0 | 130 | 462 | 0 | 20 | 21949 |  |
| power loss | server 3 | 4.0 | 847 | 242 | 985 | 78 | 22159 |  |
| one-way: it cannot hear | store 0 (leader) | 4.0 | 1007 | 152 | 1190 | 45 | 21626 |  |
| cut off from the store | server 1 | 4.0 | 1078 | 231 | 1234 | 34 | 21874 |  |
| cut off | store 1 (leader) | 4.0 | 1092 | 121 | 1258 | 27 | 21637 |  |
| power loss | server 2 | 4.0 | 875 | 276 | 1113 | 16 | 22340 |  |
| power loss | store 2 | 4.0 | 188 | 152 | 0 | 15 | 22252 |  |
| pause | server 0 | 4.0 | 949 | 239 | 1864 | 16 | 22298 |  |
| pause | store 0 (leader) | 4.0 | 1143 | 86 | 1288 | 44 | 21604 |  |
| power loss | laptops 1 | 1.0 | 62 | 117 | 0 | 19 | 17647 |  |
| power loss | store 1 (leader) | 4.0 | 788 | 59 | 1015 | 16 | 21768 |  |
| pause | server 3 | 4.0 | 981 | 243 | 2041 | 18 | 21523 |  |
| cut off | store 2 | 4.0 | 96 | 88 | 0 | 22 | 21499 |  |
| power loss | server 1 | 4.0 | 894 | 269 | 1066 | 73 | 21507 |  |
| power loss | store 0 (leader) | 4.0 | 755 | 98 | 895 | 43 | 21908 |  |
| cut off | server 2 | 4.0 | 939 | 175 | 1817 | 15 | 21895 |  |
| one-way: it cannot send | store 1 (leader) | 4.0 | 1204 | 120 | 1383 | 50 | 22222 |  |
| power loss | server 0 | 4.0 | 925 | 214 | 1071 | 35 | 22451 |  |
| power loss | store 2 | 4.0 | 184 | 142 | 0 | 18 | 21768 |  |
| power loss | all servers | 1.0 | 5825 | 92 | 6001 | 39 | 21806 |  |
| pause | all stores | 3.0 | 8115 | 67 | 8326 | 27 | 22170 |  |
| power loss | all laptops | 1.0 | 51 | 66 | 0 | 18 | 11902 |  |
| power loss | everything | 1.0 | 45 | 897 | 0 | 25 | 17269 |  |
| destroyed, and replaced by an empty one | store 2 | 38.4 | 84 | 68 | 0 | 54 | 21712 |  |
| power loss | store 0 (leader) | 4.0 | 801 | 65 | 1076 | 18 | 21884 |  |
| power loss | server 0 | 4.0 | 845 | 194 | 1101 | 26 | 21571 |  |
| power loss | store 1 (leader) | 4.0 | 783 | 121 | 926 | 21 | 22051 |  |
| pause | server 1 | 4.0 | 966 | 193 | 1939 | 23 | 21920 |  |
| pause | store 2 | 4.0 | 116 | 137 | 0 | 16 | 22344 |  |
| power loss | server 2 | 4.0 | 980 | 247 | 1234 | 16 | 22259 |  |
| cut off | store 0 (leader) | 4.0 | 1337 | 131 | 1562 | 92 | 21944 |  |
| power loss | server 3 | 4.0 | 806 | 256 | 955 | 48 | 21674 |  |
| power loss | store 1 (leader) | 4.0 | 708 | 211 | 945 | 62 | 22542 |  |
| power loss | laptops 0 | 1.0 | 95 | 105 | 0 | 20 | 15133 |  |
| pause | laptops 1 | 3.0 | 3140 | 591 | 3691 | 3069 | 21352 |  |
| power loss | laptops 1 | 1.0 | 41 | 86 | 0 | 15 | 15755 |  |
| power loss | all servers | 1.0 | 6755 | 51 | 7188 | 56 | 21060 |  |
| power loss | all stores | 1.0 | 3709 | 77 | 4020 | 60 | 21128 |  |
| power loss | everything | 1.0 | 40 | 1093 | 0 | 52 | 10548 |  |
| power loss | everything | 1.0 | 40 | 1126 | 0 | 30 | 14955 |  |
| power loss | all laptops | 1.0 | 41 | 86 | 0 | 18 | 9770 |  |
| no majority: each store alone | all stores | 2.0 | 3620 | 203 | 3890 | 163 | 21292 |  |
| power loss | everything | 1.0 | 36 | 1128 | 0 | 57 | 17186 |  |

## The machines of runs 1 to 5

Nine virtual machines (AMD EPYC): three stores of 4 cores, four servers of 2, and two of 8 for the laptops. All five runs
took 26.9 core-hours. Their traffic passed through tunnels that took about as much of a server's cores as Stet did, and up
to a quarter of their time went to other guests. So the servers were two thirds busy with no fault and saturated with one
down, and waits of 100 to 500 ms were usual. That is why "backlog gone", which counts any wait over 250 ms, is often
just the fault's length, and overstates. These runs say nothing about speed on better machines.

| run 4 | trials | median stall, ms | longest, ms | longest once mended, ms | limit, ms |
| --- | --: | --: | --: | --: | --: |
| a server | 34 | 1,336 | **2,178** | **3,452** | 2,000 |
| the store's leader | 26 | 1,433 | 2,604 | 1,005 | 3,000 |
| another store node | 14 | 353 | 562 | 573 | 3,000 |

In run 4, 734 edits that had not been acknowledged died with their laptops' power, as they may. No local acknowledgement
took more than 289 ms, even with the whole cluster down, except on laptops that were themselves paused. At the end no
replica kept a tombstone or a root, and each store node's files came to 7.4 MB.

## Run 4: every fault

Of the misses, five are a returning server's stale links, since fixed. Those of 2,366 and 2,633 ms seem to belong to the
fault that came next, a store leader's. That of 2,178 ms is unexplained; it came 3 s after a cut-off store leader returned.
The laptops' full disk did not stop them in this run, presumably because their files had room inside. In run 3 it did.

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| power loss | server 0 | 5.0 | 1065 | 385 | 1129 | 17 | 22149 |  |
| power loss | store 0 | 5.0 | 374 | 150 | 468 | 29 | 21534 |  |
| pause | server 1 | 5.0 | 1356 | 399 | 1880 | 18 | 21905 |  |
| pause | store 1 (leader) | 5.0 | 1287 | 175 | 1344 | 79 | 22483 |  |
| cut off | server 2 | 5.0 | 1153 | 1892 | 1922 | 70 | 22111 |  |
| cut off | store 0 (leader) | 5.0 | 1530 | 261 | 5269 | 21 | 21332 |  |
| one-way: it cannot send | server 3 | 5.0 | 1445 | 2366 | 5329 | 19 | 22307 | **over 2000** |
| one-way: it cannot hear | store 1 (leader) | 5.0 | 2304 | 548 | 4689 | 25 | 21555 |  |
| cut off from the store | server 0 | 5.0 | 1947 | 1578 | 5371 | 30 | 22291 |  |
| power loss | laptops 0 | 3.0 | 588 | 916 | 3384 | 35 | 16988 |  |
| power loss | everything | 3.0 | 171 | 394 | 0 | 22 | 13399 |  |
| clocks an hour ahead or behind, for 26 s | six machines | 5.0 | 327 | 271 | 5079 | 17 | 21040 |  |
| power loss, clocks off | server 1 | 4.0 | 1427 | 511 | 4258 | 123 | 21025 |  |
| power loss, clocks off | store 0 | 4.0 | 346 | 317 | 3895 | 42 | 21636 |  |
| full disk | store 1 | 10.0 | 295 | 241 | 10163 | 20 | 22162 |  |
| full disk | laptops 1 | 10.0 | 239 | 264 | 0 | 21 | 21713 |  |
| full disk | all stores | 8.0 | 9041 | 391 | 9519 | 289 | 22072 |  |
| no majority: each store alone | all stores | 5.0 | 6105 | 331 | 6253 | 111 | 21939 |  |
| split from the other stores and server | store 0 and 3 servers | 5.0 | 6079 | 597 | 6173 | 22 | 22065 |  |
| split from the majority | store 1 and server 0 | 5.0 | 5900 | 661 | 5996 | 22 | 22006 |  |
| long pause | server 2 | 20.0 | 1417 | 684 | 1890 | 24 | 22041 |  |
| long pause | store 0 | 20.0 | 426 | 332 | 11233 | 112 | 22137 |  |
| power loss | store 2 (leader) | 4.0 | 1220 | 244 | 1431 | 21 | 22093 |  |
| power loss | server 0 | 4.0 | 1259 | 571 | 1354 | 28 | 21999 |  |
| power loss | store 0 (leader) | 4.0 | 1376 | 398 | 3879 | 19 | 22124 |  |
| power loss | server 1 | 4.0 | 1432 | 1115 | 1652 | 21 | 21792 |  |
| power loss | store 1 (leader) | 4.0 | 1125 | 304 | 1196 | 24 | 22006 |  |
| power loss | server 2 | 4.0 | 1103 | 543 | 2255 | 109 | 21873 |  |
| pause | store 2 | 4.0 | 427 | 336 | 4259 | 105 | 22598 |  |
| pause | server 3 | 4.0 | 1564 | 757 | 2264 | 75 | 21752 |  |
| pause | store 0 (leader) | 4.0 | 1456 | 339 | 4093 | 22 | 21912 |  |
| pause | server 0 | 4.0 | 1390 | 693 | 2348 | 18 | 21616 |  |
| cut off | store 1 (leader) | 4.0 | 1620 | 454 | 4226 | 41 | 21945 |  |
| cut off | server 1 | 4.0 | 1282 | 3361 | 4049 | 21 | 22066 | **over 2000** |
| one-way: it cannot send | store 2 (leader) | 4.0 | 1446 | 424 | 4172 | 20 | 22160 |  |
| one-way: it cannot hear | server 2 | 4.0 | 1665 | 2578 | 4295 | 18 | 21915 | **over 2000** |
| power loss | store 0 (leader) | 4.0 | 1359 | 547 | 3734 | 22 | 22539 |  |
| power loss | server 3 | 4.0 | 1719 | 486 | 4062 | 21 | 21630 |  |
| power loss | store 1 (leader) | 4.0 | 1125 | 459 | 4271 | 24 | 22303 |  |
| power loss | laptops 1 | 1.0 | 248 | 233 | 0 | 23 | 16323 |  |
| power loss | all stores | 1.0 | 4032 | 205 | 4154 | 93 | 21682 |  |
| power loss | everything | 1.0 | 96 | 906 | 0 | 22 | 16501 |  |
| power loss | store 0 (leader) | 4.0 | 1138 | 256 | 1278 | 26 | 20938 |  |
| power loss | server 0 | 4.0 | 1111 | 379 | 1199 | 41 | 21075 |  |
| power loss | store 1 (leader) | 4.0 | 1253 | 301 | 3666 | 28 | 21299 |  |
| pause | server 1 | 4.0 | 1296 | 482 | 3512 | 28 | 21857 |  |
| power loss | store 2 | 4.0 | 350 | 318 | 4030 | 33 | 21976 |  |
| power loss | server 2 | 4.0 | 1315 | 1657 | 2851 | 33 | 22306 |  |
| cut off | store 0 (leader) | 4.0 | 1885 | 411 | 4227 | 31 | 22093 |  |
| cut off | server 3 | 4.0 | 1312 | 2980 | 4243 | 24 | 21908 | **over 2000** |
| pause | store 1 | 4.0 | 304 | 353 | 3967 | 85 | 21672 |  |
| power loss | laptops 0 | 1.0 | 178 | 249 | 0 | 63 | 15199 |  |
| cut off from the other stores | store 2 (leader) | 4.0 | 1663 | 193 | 1781 | 94 | 21585 |  |
| power loss | server 1 | 4.0 | 1291 | 528 | 1404 | 70 | 21840 |  |
| power loss | store 0 | 4.0 | 388 | 336 | 2975 | 39 | 21642 |  |
| pause | server 2 | 4.0 | 1188 | 430 | 1982 | 23 | 21610 |  |
| power loss | store 1 (leader) | 4.0 | 966 | 307 | 3427 | 27 | 21644 |  |
| one-way: it cannot send | server 0 | 4.0 | 1277 | 2793 | 2000 | 25 | 22025 | **over 2000** |
| pause | store 2 | 4.0 | 286 | 304 | 1422 | 26 | 22495 |  |
| power loss | server 3 | 4.0 | 1175 | 2633 | 3550 | 31 | 21854 | **over 2000** |
| one-way: it cannot hear | store 0 (leader) | 4.0 | 2604 | 342 | 4287 | 23 | 21915 |  |
| cut off from the store | server 1 | 4.0 | 1643 | 496 | 4043 | 25 | 21758 |  |
| cut off | store 1 (leader) | 4.0 | 1532 | 244 | 1962 | 66 | 21866 |  |
| power loss | server 2 | 4.0 | 1099 | 1292 | 1246 | 62 | 22122 |  |
| power loss | store 2 (leader) | 4.0 | 1419 | 543 | 2405 | 86 | 22049 |  |
| pause | server 0 | 4.0 | 1380 | 1482 | 1936 | 40 | 22245 |  |
| pause | store 0 (leader) | 4.0 | 1295 | 322 | 4160 | 24 | 21939 |  |
| power loss | laptops 1 | 1.0 | 145 | 225 | 0 | 25 | 16333 |  |
| power loss | store 1 (leader) | 4.0 | 1270 | 207 | 1871 | 34 | 21797 |  |
| pause | server 3 | 4.0 | 1368 | 478 | 3013 | 27 | 21575 |  |
| cut off | store 2 | 4.0 | 356 | 323 | 3374 | 45 | 21345 |  |
| power loss | server 1 | 4.0 | 1407 | 1466 | 4064 | 21 | 21405 |  |
| power loss | store 0 (leader) | 4.0 | 1405 | 420 | 4008 | 17 | 22220 |  |
| cut off | server 2 | 4.0 | 1307 | 3452 | 2027 | 21 | 21652 | **over 2000** |
| one-way: it cannot send | store 1 (leader) | 4.0 | 1453 | 327 | 4185 | 28 | 22374 |  |
| power loss | server 0 | 4.0 | 1143 | 494 | 1217 | 115 | 22098 |  |
| power loss | store 2 | 4.0 | 365 | 272 | 371 | 67 | 22383 |  |
| power loss | all servers | 1.0 | 6715 | 4816 | 7113 | 92 | 21536 |  |
| pause | all stores | 3.0 | 8026 | 130 | 8047 | 43 | 21880 |  |
| power loss | all laptops | 1.0 | 141 | 191 | 0 | 28 | 8431 |  |
| power loss | everything | 1.0 | 133 | 871 | 0 | 29 | 15637 |  |
| destroyed, and replaced by an empty one | store 2 | 44.0 | 277 | 262 | 37947 | 143 | 21668 |  |
| power loss | store 0 | 4.0 | 276 | 273 | 526 | 25 | 21664 |  |
| power loss | server 0 | 4.0 | 1053 | 572 | 1161 | 31 | 22084 |  |
| power loss | store 1 (leader) | 4.0 | 1447 | 266 | 4181 | 39 | 21866 |  |
| pause | server 1 | 4.0 | 1542 | 634 | 4150 | 23 | 22335 |  |
| pause | store 2 | 4.0 | 562 | 573 | 4477 | 33 | 22431 |  |
| power loss | server 2 | 4.0 | 1516 | 677 | 4101 | 35 | 21530 |  |
| cut off | store 0 (leader) | 4.0 | 1883 | 1005 | 4254 | 46 | 21833 |  |
| power loss | server 3 | 4.0 | 2178 | 613 | 3936 | 31 | 22674 | **over 2000** |
| power loss | store 1 (leader) | 4.0 | 1666 | 406 | 4086 | 44 | 21861 |  |
| power loss | laptops 0 | 1.0 | 296 | 310 | 118 | 23 | 10774 |  |
| pause | laptops 1 | 3.0 | 3431 | 1297 | 4279 | 3180 | 20021 |  |
| power loss | laptops 1 | 1.0 | 136 | 142 | 0 | 21 | 11001 |  |
| power loss | all servers | 1.0 | 10699 | 4111 | 10937 | 91 | 20377 |  |
| power loss | all stores | 1.0 | 3836 | 200 | 4084 | 133 | 20931 |  |
| power loss | everything | 1.0 | 170 | 0 | 0 | 29 | 943 |  |
| power loss | everything | 1.0 | 114 | 825 | 0 | 30 | 9844 |  |
| power loss | all laptops | 1.0 | 227 | 216 | 0 | 29 | 5061 |  |
| no majority: each store alone | all stores | 2.0 | 4019 | 222 | 4178 | 75 | 21492 |  |
| power loss | everything | 1.0 | 158 | 477 | 0 | 47 | 9001 |  |

## Run 5: after the last fix

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| cut off | store 1 (leader) | 4.0 | 1661 | 310 | 1733 | 70 | 20714 |  |
| cut off | server 1 | 4.0 | 1534 | 931 | 4071 | 18 | 20796 |  |
| one-way: it cannot send | store 2 | 4.0 | 520 | 529 | 4466 | 20 | 21315 |  |
| one-way: it cannot hear | server 2 | 4.0 | 1712 | 1561 | 3097 | 20 | 21795 |  |
| power loss | store 0 (leader) | 4.0 | 1567 | 393 | 3633 | 56 | 21932 |  |
| cut off | server 3 | 4.0 | 1559 | 1440 | 2089 | 19 | 22191 |  |
| pause | store 1 (leader) | 4.0 | 1423 | 361 | 3729 | 38 | 22435 |  |
| one-way: it cannot send | server 0 | 4.0 | 1420 | 633 | 2137 | 17 | 21699 |  |
| pause | store 2 | 4.0 | 441 | 387 | 4290 | 22 | 21413 |  |
| power loss | server 3 | 4.0 | 1366 | 493 | 1468 | 23 | 22065 |  |
| one-way: it cannot hear | store 0 (leader) | 4.0 | 2264 | 185 | 2438 | 30 | 21940 |  |
| cut off | server 2 | 4.0 | 1199 | 574 | 2165 | 119 | 22300 |  |
| one-way: it cannot send | store 1 | 4.0 | 501 | 394 | 4291 | 131 | 21924 |  |
| power loss | server 2 | 4.0 | 1126 | 772 | 1266 | 18 | 22187 |  |
| cut off | store 0 | 4.0 | 816 | 306 | 4004 | 18 | 21924 |  |
| power loss | server 3 | 4.0 | 1385 | 561 | 2243 | 25 | 12539 |  |

## Run 3

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| power loss | server 0 | 5.0 | 1097 | 336 | 1219 | 104 | 21045 |  |
| power loss | store 0 | 5.0 | 6024 | 585 | 6189 | 498 | 20670 | **over 3000** |
| pause | server 1 | 5.0 | 1713 | 543 | 4848 | 159 | 21925 |  |
| pause | store 1 (leader) | 5.0 | 5896 | 482 | 6038 | 399 | 22078 | **over 3000** |
| cut off | server 2 | 5.0 | 1638 | 1701 | 2782 | 115 | 22384 |  |
| cut off | store 0 (leader) | 5.0 | 1415 | 165 | 1589 | 109 | 21673 |  |
| one-way: it cannot send | server 3 | 5.0 | 1606 | 1118 | 2353 | 74 | 21776 |  |
| one-way: it cannot hear | store 1 | 5.0 | 303 | 241 | 3086 | 170 | 22248 |  |
| cut off from the store | server 0 | 5.0 | 1365 | 384 | 1555 | 150 | 22251 |  |
| power loss | laptops 0 | 3.0 | 223 | 138 | 0 | 77 | 15984 |  |
| power loss | everything | 3.0 | 84 | 251 | 0 | 113 | 12544 |  |
| clocks an hour ahead or behind, for 26 s | six machines | 5.0 | 233 | 119 | 0 | 95 | 20975 |  |
| power loss, clocks off | server 1 | 4.0 | 1187 | 411 | 1334 | 90 | 21058 |  |
| power loss, clocks off | store 0 | 4.0 | 232 | 269 | 0 | 81 | 21593 |  |
| full disk | store 1 | 10.0 | 155 | 188 | 0 | 107 | 22167 |  |
| full disk | laptops 1 | 10.0 | 10420 | 223 | 11589 | 10334 | 21643 |  |
| full disk | all stores | 8.0 | 8965 | 388 | 9446 | 317 | 22118 |  |
| no majority: each store alone | all stores | 5.0 | 6598 | 535 | 6726 | 434 | 21920 |  |
| split from the other stores and server | store 0 and 3 servers | 5.0 | 8194 | 453 | 8354 | 380 | 21906 |  |
| split from the majority | store 1 and server 0 | 5.0 | 8278 | 532 | 8530 | 150 | 21853 |  |
| long pause | server 2 | 20.0 | 2021 | 526 | 16169 | 163 | 22112 | **over 2000** |
| long pause | store 0 (leader) | 20.0 | 2184 | 281 | 19614 | 79 | 16006 |  |

## Run 2

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| power loss | server 0 | 5.0 | 984 | 275 | 1150 | 124 | 21048 |  |
| power loss | store 0 | 5.0 | 182 | 221 | 0 | 124 | 21122 |  |
| pause | server 1 | 5.0 | 1339 | 312 | 1744 | 190 | 21947 |  |
| pause | store 1 (leader) | 5.0 | 2072 | 213 | 2308 | 190 | 22313 |  |
| cut off | server 2 | 5.0 | 1264 | 267 | 2120 | 114 | 22072 |  |
| cut off | store 0 (leader) | 5.0 | 1160 | 159 | 1247 | 98 | 21573 |  |
| one-way: it cannot send | server 3 | 5.0 | 1813 | 422 | 2436 | 115 | 21931 |  |
| one-way: it cannot hear | store 1 (leader) | 5.0 | 1951 | 217 | 2206 | 163 | 22206 |  |
| cut off from the store | server 0 | 5.0 | 2118 | 510 | 5168 | 103 | 22216 | **over 2000** |
| power loss | laptops 0 | 3.0 | 169 | 214 | 0 | 98 | 15297 |  |
| power loss | everything | 3.0 | 143 | 0 | 0 | 17 | 106 |  |

## Run 1

| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |
| --- | --- | --: | --: | --: | --: | --: | --: | --- |
| power loss | server 0 | 5.0 | 1264 | 343 | 1357 | 85 | 21744 |  |
| power loss | store 0 (leader) | 5.0 | 1760 | 178 | 1833 | 127 | 21675 |  |
| pause | server 1 | 5.0 | 1470 | 350 | 1931 | 68 | 21911 |  |
| pause | store 1 (leader) | 5.0 | 1097 | 163 | 1243 | 96 | 22254 |  |
| cut off | server 2 | 5.0 | 1558 | 535 | 2107 | 89 | 22197 |  |
| cut off | store 0 (leader) | 5.0 | 1743 | 296 | 1866 | 93 | 21770 |  |
| one-way: it cannot send | server 3 | 5.0 | 4982 | 6050 | 9978 | 108 | 17932 | **over 2000** |
| one-way: it cannot hear | store 1 | 5.0 | 8114 | 7047 | 12092 | 175 | 22509 | **over 3000** |
| cut off from the store | server 0 | 5.0 | 3551 | 452 | 3450 | 118 | 25222 | **over 2000** |
| power loss | laptops 0 | 3.0 | 197 | 284 | 0 | 190 | 16951 |  |
| power loss | everything | 3.0 | 147 | 870 | 0 | 106 | 14713 |  |
