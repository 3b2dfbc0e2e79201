# The baseline

The main job first worked from start to finish, untuned, at commit **ea38c56**. Later versions are measured against it
with `make bench`, whose defaults and workload must therefore not change: 3 stores and 4 servers; 7,500 connected laptops,
100 to a database; 2,500 open manuscripts of 25,000; 20,000 edits/s for 30 s; seed 1. That is a quarter of the standard load.

## Its first figures

The machine (32 cores, one ext4 disk for the stores and all laptops) was shared with other builds and tests, and its load
average rose from 56 to 124 during the run. So the counts below stand, but **the waits say more about the machine than about
the commit**, and the cores are too low, because a starved server commits larger batches. Compare versions only by running
both, alternately, on a quiet machine.

| | |
| --- | --- |
| edits, and saved a second | 600,157; 19,618 |
| lost, wrong, doubled, refused | 0, 0, 0, 0, in 32,569 readings of 25,000 manuscripts |
| cuts | 214 |
| local, p50 / p99 | 9.7 / 219 ms |
| saved, p50 / p99 | 71 / 373 ms |
| seen, p50 / p99 / p99.9 | 78 / 2,130 / 2,523 ms: **the gate of 50 ms is missed** |
| cores: servers, stores, laptops | 2.15, 0.58, 6.01 |
| memory: servers, stores | 1,401 MB, 1,612 MB |
| bytes on the wire for each edit: sent, received by all | 37, 177 |

The run before it (b9e06b9, load average 32 to 56) gave seen 29 / 688 ms on 3.22 + 1.16 cores. It had only 2 cuts, because
every manuscript began just after one, so ea38c56 starts each at a random point between two.

```json
{"edits":600157,"saved_per_s":19618,"cuts":214,"lost":0,"wrong":0,"doubled":0,"refused":0,"unsynced":0,"alarms":0,"salvaged":0,"longest_stall_ms":2708,"local_ms":{"p50":9.727,"p99":219.135,"p999":958.463,"max":2678.821,"count":600157},"saved_ms":{"p50":70.655,"p99":372.735,"p999":1261.567,"max":2707.998,"count":600157},"seen_ms":{"p50":77.823,"p99":2129.919,"p999":2523.135,"max":2713.919,"count":3996245},"seen_live_ms":{"p50":76.799,"p99":2129.919,"p999":2523.135,"max":2713.919,"count":3967193},"seen_others_ms":{"p50":69.631,"p99":331.775,"p999":565.247,"max":885.245,"count":1379201},"catch_up_ms":{"p50":133.119,"p99":540.671,"p999":925.478,"max":925.478,"count":306},"open_ms":{"p50":208.895,"p99":539.485,"p999":539.485,"max":539.485,"count":20},"lag_ms":{"p50":0.551,"p99":88.063,"p999":219.135,"max":529.064,"count":600157},"seen_busiest_ms":{"p50":81.919,"p99":2260.991,"p999":2555.903,"max":2713.919,"count":2606274},"busiest":[{"doc":"load-myhfs3ej/0","p50":81.919,"p99":2293.759,"p999":2555.903,"max":2713.919,"count":2568034},{"doc":"load-myhfs3ej/1460","p50":72.703,"p99":430.079,"p999":563.695,"max":563.695,"count":4740},{"doc":"load-myhfs3ej/1608","p50":73.727,"p99":331.775,"p999":458.751,"max":573.752,"count":4644},{"doc":"load-myhfs3ej/2059","p50":65.535,"p99":278.527,"p999":319.487,"max":339.219,"count":4416},{"doc":"load-myhfs3ej/1086","p50":73.727,"p99":438.271,"p999":524.287,"max":558.074,"count":4380},{"doc":"load-myhfs3ej/627","p50":65.535,"p99":258.047,"p999":323.583,"max":329.975,"count":4324},{"doc":"load-myhfs3ej/471","p50":67.583,"p99":372.735,"p999":573.439,"max":609.994,"count":4280},{"doc":"load-myhfs3ej/1205","p50":66.559,"p99":425.983,"p999":671.743,"max":690.964,"count":4148},{"doc":"load-myhfs3ej/2323","p50":66.559,"p99":282.623,"p999":327.679,"max":333.487,"count":4032},{"doc":"load-myhfs3ej/2470","p50":74.751,"p99":307.199,"p999":450.559,"max":504.729,"count":3276}],"server_cores":2.15,"store_cores":0.58,"server_mb":1400.9,"store_mb":1612.46,"store_disk_mb":796.53,"seconds":30,"late_start_ms":0,"stage_s":36.57,"drain_s":1.17,"laptops_per_disk":100,"edits_per_core_s":7181,"deliveries_per_s":130629,"deliveries_per_core_s":47814,"sent_bytes_per_edit":37.27,"received_bytes_per_edit":177.26,"load_cores":6.01,"laptops":7569,"manuscripts":25000,"reads":32569,"logged":1033396,"late_merges":78117,"stage_cuts":495,"unreplayed":0,"connections":326,"node_restarts":0,"shards":2}
```

## On a quiet machine

ea38c56 on 32 idle cores, at 20,000 edits/s for 20 s with 1,000 laptops to a database: seen 15 / 549 / 2,556 ms, on 6.27 + 2.29 cores.
The tail was the laptops' shared disks; see `laptop-database.md`. Since 35b987f only laptops of one kind share a database, which is
the one change to the workload.

## Version 1.0

`make bench` on an otherwise idle 32-core EPYC, three runs of 1.0 (694e14a) in turn with each earlier commit. All laptops are full
ones, as they were then. No run lost, misread, doubled or refused an edit. Waits are to a co-editor (`seen_live`), in ms.

| | p50 | p99 | p99.9 | servers' and stores' cores | their MB |
| --- | --- | --- | --- | --- | --- |
| the baseline, ea38c56 | 58, 56, 55 | 1,180, 1,573, 1,655 | 1,556, 2,015, 2,081 | 7.2, 7.3, 7.2 | 3,600 |
| 1.0 beside it | 21, 21, 23 | 38, 36, 44 | 48, 49, 63 | 4.8, 4.6, 5.2 | 1,700 |
| the round before, ef7d407 | 35, 28, 24 | 93, 51, 39 | 124, 72, 47 | 5.4, 5.6, 5.6 | 1,500 |
| 1.0 beside it | 24, 21, 20 | **58**, 36, 38 | **133**, 45, 59 | 4.8, 4.7, 4.3 | 1,700 |

The host kept the first three runs of the second comparison waiting for 110 to 215 core-seconds each, and the others for under 13.
So the fairest pair is the last, where p99 is about equal. On one machine there is no network for the shorter commit path to save, and
the laptops' own disks take 18 ms at p99. What holds in every pair is 12 to 28% more edits for each core.

For a few hours `make bench` used light laptops, which had become the load tool's default. It now asks for full ones.

## The second baseline: version 1.1

The redesigns of 1.2 start from commit **e42997f6**, which is release 1.1. So each of their figures is compared with that commit as
well as with ea38c56, by running the same `make bench` on both, alternately. It was not measured again when it was named, since the
machine was busy.
