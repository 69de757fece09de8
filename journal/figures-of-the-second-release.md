# The figures of the second release

**Question.** What does `c3146cc` gain and cost on one machine? [The manual](../docs/operating/performance.md) has the single runs of each headline figure. This entry has the method and the rest.

**Result.** Failures and sick machines cost a small part of what they did, and the median is about 1 ms shorter up to 33,000 events/s. The p99 at 33,000/s is 0.9 times the old, where 0.6 was the aim.
**Every target for more events a CPU-second is missed, and most of those figures fell**: to 0.83 times at 33,000/s with the library, and 0.80 times at full speed with 40 processes.
Only full speed with 1,000 processes rose, to 1.2 times, since the senders take 13 to 16 µs where they took 18 to 22. These runs do not say which change costs what.

## Method

All binaries were built without cgo, and ran under `taskset -c 0-15` on AMD EPYC virtual machines with 32 cores. Each comparison ran three times, in turn, with `--duration 4s --warmup 2s`. No run was discarded.

- **Calm runs** had a fresh machine to themselves. Each commit ran with its own `bench/onemachine`, and the second repeat ran the new one first. The other shapes used the new benchmark for both. The burst had its full 22 s.
  A round trip between two Python processes on loopback took 107, 99 and 87 µs at the median, and an append of 4 KiB with `fdatasync` 397, 341 and 336.
- **Faults** had another fresh machine, with the new benchmark and library for both binaries, the old first.
- **The peers, `baseline`, the collector, the aged cluster, `Emit` and the flood** shared a disk, and the machine's other 16 cores, with fault tests and builds.
  The present benchmark cannot subscribe to `baseline`, so that ran with its own. Flink had a parallelism of 4, 24 million events at full speed, and 10 counted seconds at 33,000/s.

Every run of rove and the collector reported no bad verdict and no unacknowledged event, and exited with 0. Flink had none wrong, absent or doubled in 3,178,419 a run.
The flood's own load was stopped unfinished, so only its bystanders' verdicts were checked.

## Limits of the method

- The windows are short. The zone was cut off for 4 s where the target says 50, and memory may not have settled.
- The hosts were shared. The processors waited 1 to 5 s in all in each three minutes of calm runs, but 17 to 55 s in those with a pause, a cut and a zone. That may explain the two misses of `cut`, and is not shown to.
- The shared disk hurts whoever syncs. rove's p99 at 33,000/s was two to three times that on the quiet machine, and the collector's varied threefold, so that comparison is rough. Its medians are steadier: rove is 0.8 to 1.9 ms behind.
- Flink reads files from the page cache, and JetStream does not sync, which flatters the peer. They read their own generator's parcels, of the same size and rule.
- Not run: late and lossy links, a shared key, the flood through HTTP, and adding, removing and expiry on the aged cluster. No counter gives the share of events that are folded away from the node that they were sent to.
- The aged cluster at `fd5eef8` took 87 to 91 MiB here, and not the 136 of its release, so these short runs flatter memory.

## More figures from the quiet machines

| scenario | binary | p50, ms | p99 | slowest | nodes' µs an event | senders' µs | peer bytes | MiB |
|---|---|---|---|---|---|---|---|---|
| 10,000/s | old | 2.98, 3.02, 3.04 | 4.57, 4.66, 5.01 | 5.9, 7.1, 8.3 | 182, 181, 186 | 89, 89, 90 | 298 | 86, 83, 84 |
| | new | 2.02, 1.87, 1.82 | 4.00, 3.60, 3.58 | 7.3, 5.0, 7.6 | 204, 197, 196 | 106, 101, 100 | 346 | 91, 90, 94 |
| 33,000/s | old | 3.65, 3.72, 3.51 | 5.62, 5.85, 5.47 | 8.7, 9.0, 8.5 | 98, 100, 94 | 53, 56, 49 | 285 | 84, 81, 82 |
| | new | 2.65, 2.66, 2.62 | 5.49, 5.12, 5.13 | 11.0, 9.9, 8.6 | 113, 113, 114 | 64, 64, 64 | 333 | 91, 91, 92 |
| 100,000/s | old | 5.54, 5.13, 4.79 | 16.3, 10.9, 9.48 | 32, 22, 18 | 50, 49, 47 | 39, 37, 35 | 274 | 113, 109, 108 |
| | new | 5.01, 5.06, 4.27 | 12.8, 13.9, 11.2 | 24, 36, 43 | 64, 64, 62 | | 329 | 104, 113, 110 |
| HTTP, 33,000/s | old | 4.11, 3.75, 3.78 | 6.54, 5.66, 5.89 | 12.3, 9.8, 10.9 | 119, 109, 111 | 63, 53, 55 | 255 | 97, 101, 103 |
| | new | 3.52, 3.02, 3.16 | 6.46, 5.16, 5.43 | 11.4, 8.4, 11.4 | 128, 115, 118 | 63, 53, 56 | 300 | 105, 111, 110 |
| `onward` | old | 3.75, 3.75, 3.64 | 5.71, 5.65, 5.55 | 8.0, 10.6, 10.5 | 98, 97, 95 | 55, 53, 53 | 308 | 83, 81, 83 |
| | new | 2.89, 2.86, 2.89 | 5.37, 5.42, 5.43 | 9.7, 9.2, 12.1 | 115, 114, 114 | 65, 64, 65 | 355 | 89, 88, 87 |
| `deciding` | old | 3.71, 3.78, 3.81 | 8.73, 8.62, 8.04 | 15, 19, 17 | 124, 123, 125 | 55, 54, 56 | 721 | 93, 113, 104 |
| | new | 3.54, 3.67, 3.86 | 7.90, 8.03, 8.28 | 13, 15, 17 | 150, 150, 153 | 80, 82, 85 | 792 | 115, 113, 115 |
| full speed | old | | | | 24.5, 21.2, 20.5 | 22.4, 18.9, 18.5 | 268 | 123, 124, 121 |
| | new | | | | 25.5, 20.6, 20.3 | 16.4, 12.7, 12.6 | 319 | 119, 119, 121 |
| full speed, 40 processes | old | | | | 14.9, 13.8, 13.9 | 6.6, 5.9, 5.8 | 242 | 97, 98, 99 |
| | new | | | | 19.1, 16.3, 17.9 | 6.8, 6.1, 6.7 | 293 | 102, 107, 105 |

With 40 processes, full speed fell from 354, 370 and 374 thousand events/s to 264, 313 and 302.

## Raw lines from the shared machine

The columns are those of [`onemachine`](../docs/operating/load.md#benchmarks): scenario, binary, events/s, p50, p99, slowest, calm p99, calm slowest, nodes' µs, peer bytes, MiB, under-replicated s, copied MB, pacing, others' cores and faults.
In `aged-calm`, binary 1 is `fd5eef8`. The collector's are event bytes, run, system, events/s, p50, p99, nodes' µs, peer bytes and hops.

```
# flink1s 1
{"full_speed":{"events_per_cpu_s":149538,"events_per_s":1381376,"ms":17369,"rss_mib":2266},"job":"causal","kill":{"longest_gap_ms":3392,"worst_verdict_ms":3451.7},"paced":{"committed_p50_ms":577.2,"committed_p99_ms":1052.4,"computed_p50_ms":1.2,"computed_p99_ms":3.4,"events_per_cpu_s":10018,"rss_mib":2279},"tuned":true,"verdicts":3178419,"wrong":{"absent":0,"duplicate":0,"false_alarm":0,"inconclusive":0,"missed_violation":0}}
# rove 1
client-33k 1 33077 3.61 11.29 20.6 - - 141.3 316 97 - - 0.63 0.0 0 events_per_cpu_s=4547 load_us=92.109 sync_ms=0.719 syncs_per_node_s=995
http-33k 1 33037 4.09 9.25 16.2 - - 160.5 285 107 - - 1.13 0.0 0 events_per_cpu_s=4172 load_us=92.412 sync_ms=0.66 syncs_per_node_s=1123
client-100k 1 99738 10.50 34.43 55.1 - - 66.9 302 101 - - 1.08 0.0 0
kill 1 32857 4.32 44.51 71.9 8.34 13.9 140.1 437 113 5.1 53 0.48 0.0 0
client-full 1 221605 - - - - - 26.0 294 102 - - - 0.0 0 events_per_cpu_s=27932 load_us=10.545 sync_ms=0.917 syncs_per_node_s=500
http-full 1 290157 - - - - - 22.3 253 101 - - - 0.0 0 events_per_cpu_s=38547 load_us=4.429 sync_ms=0.91 syncs_per_node_s=466
# nats 1
{"fsync":false,"full_speed":{"events_per_cpu_s":19972,"events_per_s":251377,"events_per_server_cpu_s":21740,"rss_mib":425,"unacknowledged":0},"job":"nats","paced":{"ack_p50_ms":0.9,"ack_p99_ms":4.5,"events_per_cpu_s":3385,"events_per_s":32993,"events_per_server_cpu_s":4112,"rss_mib":350,"unacknowledged":0}}
# collector 33000 1
| 600 | 3 | rove | 33061 | 3.61 | 10.81 | 146.5 | 293 | 0.36 |
| 600 | 3 | copy-events | 33039 | 2.65 | 8.05 | 135.5 | 1045 | 0.00 |
| 600 | 3 | copy-states | 33056 | 2.58 | 8.13 | 136.2 | 524 | 0.00 |
# collector 100000 1
| 600 | 3 | rove | 99862 | 6.05 | 26.11 | 61.8 | 284 | 0.36 |
| 600 | 3 | copy-events | 99796 | 4.66 | 13.34 | 55.1 | 1034 | 0.00 |
| 600 | 3 | copy-states | 99757 | 4.78 | 17.63 | 52.9 | 515 | 0.00 |
# collector 0 1
| 600 | 3 | rove | 268272 | - | - | 23.2 | 303 | 0.39 |
| 600 | 3 | copy-events | 335247 | - | - | 21.6 | 1032 | 0.00 |
| 600 | 3 | copy-states | 420760 | - | - | 15.7 | 512 | 0.00 |
# flink100 1
{"full_speed":{"events_per_cpu_s":117661,"events_per_s":1214880,"ms":19749,"rss_mib":2278},"job":"causal","kill":{"longest_gap_ms":3498,"worst_verdict_ms":3571.3},"paced":{"committed_p50_ms":103,"committed_p99_ms":156.5,"computed_p50_ms":1.1,"computed_p99_ms":5.2,"events_per_cpu_s":6915,"rss_mib":2277},"tuned":true,"verdicts":3178419,"wrong":{"absent":0,"duplicate":0,"false_alarm":0,"inconclusive":0,"missed_violation":0}}
# flink1s 2
{"full_speed":{"events_per_cpu_s":165976,"events_per_s":1463991,"ms":16389,"rss_mib":2244},"job":"causal","kill":{"longest_gap_ms":3968,"worst_verdict_ms":4035.8},"paced":{"committed_p50_ms":573.2,"committed_p99_ms":1045.7,"computed_p50_ms":1.1,"computed_p99_ms":2.3,"events_per_cpu_s":11122,"rss_mib":2257},"tuned":true,"verdicts":3178419,"wrong":{"absent":0,"duplicate":0,"false_alarm":0,"inconclusive":0,"missed_violation":0}}
# rove 2
client-33k 1 33061 3.68 9.84 13.2 - - 137.5 316 90 - - 0.59 0.0 0 events_per_cpu_s=4610 load_us=91.487 sync_ms=0.805 syncs_per_node_s=929
http-33k 1 33009 4.70 24.37 40.6 - - 143.1 282 110 - - 1.18 0.6 0 events_per_cpu_s=4620 load_us=85.122 sync_ms=0.945 syncs_per_node_s=846
client-100k 1 99678 9.19 71.17 116.7 - - 63.3 308 98 - - 0.98 0.0 0
kill 1 32894 4.28 39.04 71.2 10.07 15.8 134.2 428 111 4.9 52 0.50 0.0 0
client-full 1 232856 - - - - - 23.8 292 103 - - - 0.0 0 events_per_cpu_s=30444 load_us=9.739 sync_ms=1.128 syncs_per_node_s=474
http-full 1 301258 - - - - - 21.2 254 102 - - - 0.0 0 events_per_cpu_s=40503 load_us=4.255 sync_ms=1.308 syncs_per_node_s=469
# nats 2
{"fsync":false,"full_speed":{"events_per_cpu_s":20327,"events_per_s":245945,"events_per_server_cpu_s":22136,"rss_mib":428,"unacknowledged":0},"job":"nats","paced":{"ack_p50_ms":0.9,"ack_p99_ms":4.4,"events_per_cpu_s":3520,"events_per_s":32995,"events_per_server_cpu_s":4269,"rss_mib":371,"unacknowledged":0}}
# collector 33000 2
| 600 | 3 | rove | 33054 | 4.22 | 12.08 | 138.1 | 291 | 0.36 |
| 600 | 3 | copy-events | 33064 | 3.47 | 16.15 | 122.8 | 1044 | 0.00 |
| 600 | 3 | copy-states | 33037 | 3.28 | 25.47 | 121.1 | 524 | 0.00 |
# collector 100000 2
| 600 | 3 | rove | 99896 | 8.32 | 29.36 | 54.2 | 279 | 0.36 |
| 600 | 3 | copy-events | 99807 | 8.04 | 37.73 | 47.6 | 1033 | 0.00 |
| 600 | 3 | copy-states | 99931 | 5.65 | 33.85 | 50.4 | 515 | 0.00 |
# collector 0 2
| 600 | 3 | rove | 236919 | - | - | 25.3 | 303 | 0.39 |
| 600 | 3 | copy-events | 292871 | - | - | 24.4 | 1030 | 0.00 |
| 600 | 3 | copy-states | 409573 | - | - | 15.8 | 512 | 0.00 |
# flink100 2
{"full_speed":{"events_per_cpu_s":121197,"events_per_s":1254341,"ms":19128,"rss_mib":2270},"job":"causal","kill":{"longest_gap_ms":3461,"worst_verdict_ms":3536.8},"paced":{"committed_p50_ms":100.1,"committed_p99_ms":152.6,"computed_p50_ms":1.1,"computed_p99_ms":4.2,"events_per_cpu_s":7333,"rss_mib":2283},"tuned":true,"verdicts":3178419,"wrong":{"absent":0,"duplicate":0,"false_alarm":0,"inconclusive":0,"missed_violation":0}}
# flink1s 3
{"full_speed":{"events_per_cpu_s":151982,"events_per_s":1329490,"ms":18047,"rss_mib":2228},"job":"causal","kill":{"longest_gap_ms":4063,"worst_verdict_ms":4131.1},"paced":{"committed_p50_ms":578.6,"committed_p99_ms":1050.1,"computed_p50_ms":1.1,"computed_p99_ms":2.3,"events_per_cpu_s":11240,"rss_mib":2234},"tuned":true,"verdicts":3178419,"wrong":{"absent":0,"duplicate":0,"false_alarm":0,"inconclusive":0,"missed_violation":0}}
# rove 3
client-33k 1 33012 4.47 14.97 28.8 - - 134.7 315 92 - - 0.69 0.0 0 events_per_cpu_s=4605 load_us=93.455 sync_ms=1.005 syncs_per_node_s=780
http-33k 1 33035 5.60 15.65 21.3 - - 141.0 278 103 - - 1.39 1.5 0 events_per_cpu_s=4636 load_us=87.785 sync_ms=1.088 syncs_per_node_s=738
client-100k 1 99591 12.18 38.94 59.3 - - 61.3 311 99 - - 1.29 0.0 0
kill 1 32981 5.62 33.53 53.2 14.16 24.1 130.8 416 113 5.6 54 0.85 0.3 0
client-full 1 229408 - - - - - 25.1 299 104 - - - 0.0 0 events_per_cpu_s=28850 load_us=10.166 sync_ms=1.044 syncs_per_node_s=509
http-full 1 281269 - - - - - 21.5 255 102 - - - 0.0 0 events_per_cpu_s=39742 load_us=4.373 sync_ms=1.297 syncs_per_node_s=441
# nats 3
{"fsync":false,"full_speed":{"events_per_cpu_s":20074,"events_per_s":244057,"events_per_server_cpu_s":21811,"rss_mib":426,"unacknowledged":0},"job":"nats","paced":{"ack_p50_ms":1,"ack_p99_ms":4.2,"events_per_cpu_s":3617,"events_per_s":32997,"events_per_server_cpu_s":4380,"rss_mib":346,"unacknowledged":0}}
# collector 33000 3
| 600 | 3 | rove | 33135 | 5.09 | 17.86 | 136.3 | 290 | 0.36 |
| 600 | 3 | copy-events | 33064 | 3.20 | 9.57 | 130.6 | 1043 | 0.00 |
| 600 | 3 | copy-states | 33047 | 3.33 | 9.05 | 126.7 | 523 | 0.00 |
# collector 100000 3
| 600 | 3 | rove | 99995 | 8.11 | 26.70 | 57.2 | 280 | 0.36 |
| 600 | 3 | copy-events | 99848 | 6.65 | 17.65 | 50.4 | 1033 | 0.00 |
| 600 | 3 | copy-states | 99659 | 5.46 | 14.58 | 50.1 | 516 | 0.00 |
# collector 0 3
| 600 | 3 | rove | 242201 | - | - | 25.1 | 303 | 0.39 |
| 600 | 3 | copy-events | 288152 | - | - | 24.5 | 1024 | 0.00 |
| 600 | 3 | copy-states | 407529 | - | - | 15.9 | 512 | 0.00 |
# flink100 3
{"full_speed":{"events_per_cpu_s":136871,"events_per_s":1400809,"ms":17128,"rss_mib":2266},"job":"causal","kill":{"longest_gap_ms":3324,"worst_verdict_ms":3384.1},"paced":{"committed_p50_ms":98.8,"committed_p99_ms":151.7,"computed_p50_ms":1.1,"computed_p99_ms":3.9,"events_per_cpu_s":7346,"rss_mib":2273},"tuned":true,"verdicts":3178419,"wrong":{"absent":0,"duplicate":0,"false_alarm":0,"inconclusive":0,"missed_violation":0}}
# aged 1
aged-calm 1 9960 7.06 20.59 37.0 - - 282.3 294 87 - - 0.95 0.9 0
aged-calm 2 9965 4.41 13.56 23.0 - - 305.4 351 105 - - 0.94 0.9 0
aged-pause 1 9999 4.49 20.86 45.7 10.66 15.1 306.2 400 107 0.8 7 0.83 0.7 0
aged-restart 1 10004 3.36 21.86 61.7 20.06 52.9 330.7 395 106 1.1 5 0.65 0.0 0
aged-holders 1 10007 4.12 35.23 396.3 8.01 18.4 310.9 443 105 2.0 14 0.47 0.0 0
# aged 2
aged-calm 1 9961 3.29 5.38 8.4 - - 276.0 303 90 - - 0.40 0.0 0
aged-calm 2 9964 1.97 3.96 11.6 - - 258.7 352 93 - - 0.40 0.0 0
aged-pause 1 10006 2.46 15.27 52.0 3.54 7.9 281.8 409 103 1.1 9 0.42 0.0 0
aged-restart 1 10000 3.23 18.22 79.0 12.38 22.0 338.2 392 102 1.0 6 0.76 0.1 0
aged-holders 1 10005 2.49 20.53 40.9 6.54 11.5 298.3 446 102 2.0 15 0.40 0.0 0
# aged 3
aged-calm 1 9960 3.56 6.67 12.7 - - 255.9 303 91 - - 0.48 0.0 0
aged-calm 2 9971 2.06 3.97 10.9 - - 266.9 349 93 - - 0.41 0.0 0
aged-pause 1 10010 2.31 16.14 47.8 3.66 7.4 280.5 400 99 0.9 8 0.40 0.0 0
aged-restart 1 9999 2.67 16.99 64.0 6.13 10.3 323.8 388 98 1.0 6 0.50 0.0 0
aged-holders 1 10001 3.43 33.76 397.6 15.41 29.6 295.8 445 102 1.8 13 0.47 0.3 0
# flood
flood 1 500 157.31 457.73 2441.2 13.25 15.9 99.0 434 138 0.0 0 2.05 0.0 0 capacity=36841.849 drained_s=239.864 flood_unfinished=1 http_inconclusive=0 http_missing=0 http_p99_ms=354.303 http_unacknowledged=0 http_verdicts=4212 http_wrong_or_doubled=0 late_inconclusive=0 late_missing=0 late_p99_ms=475.135 late_unacknowledged=0 late_verdicts=12680 late_wrong_or_doubled=0 second_half_share=0.715 share_of_capacity=0.725
```
