# The figures after the quorum

**Question.** What do commits on a quorum, and all that came with them, gain and cost on one machine?

**Method.** `bench/onemachine` of `ea47836` measured the binaries of `fd5eef8` and `ea47836`, both built without cgo, on a fresh AMD EPYC virtual machine with 32 cores.
Two harnesses ran side by side, three times over:

```sh
F="--binary OLD --binary NEW --duration 4s --warmup 2s"
taskset -c 0-15 onemachine $F client-10k client-33k client-100k client-full http-33k http-full burst &
taskset -c 16-31 onemachine $F slow-disk stutter kill pause cut kill-leader zone
```

**Result.** The slowest verdict after a kill is about half of what it was, and after a pause or a cut about a tenth. A slow disk hardly shows.
A calm cluster pays for it. The median of the runs' p99s is 1.15 to 1.24 times the old one at 10,000 and 33,000 events/s, and 1.9 times at 100,000.
The nodes' median CPU for an event rose by 17% at 10,000/s, and by 12% at 33,000 and 100,000. Full speed is unchanged. **Every target for a shorter calm p99 or more events a CPU-second is missed.**
No run had a bad verdict or an unacknowledged event.

## Limits of the method

- **Two harnesses shared the machine**, with its disk and memory. The old binary always ran first, so each binary met a different part of the other harness's work, and much the same part in each repeat.
  That can bias a row, and not only scatter it. The calm part of `kill` had a p99 of 31 to 33 ms, where `client-33k` had 5.7 to 7.5, and the old binary's `cut` had 20 to 31.
  We did not establish how much of the worse calm p99 is the code's. [One harness alone](#one-harness-alone) did not settle it.
- Noisy calm parts flatter the targets that are relative to calm. Ten of the twelve kills, pauses and cuts were within 50 ms of their own run's calm slowest, but only five within 50 ms of `client-33k`'s.
- The machine's host was shared. Its processors waited 15, 31 and 53 s in all, in repeats of about 317 s that used about 3,200 CPU-seconds.
- The windows are short. The zone was cut off for 4 s where the target says 50, and the burst lasted under 2 s where it says 10. Memory may not have settled.
- The targets for a slow disk and a burst were set for 48 and 400 machines. [Equal machines](equal-machines.md) has the runs at those sizes.
- Both binaries were driven by the new client library, so the old one's rows are not those of the old library.
- Not run: late and lossy links, the leader's pause and cut, the aged cluster, the flood, `baseline`, the collector, Flink and JetStream.

## Raw figures

Each cell has the three runs in order. Times are in ms. With a fault, they are of the verdicts due after its start, and the calm ones of those before. In the burst they are of the other keys.

| scenario | binary | thousand events/s | p50 | p99 | slowest | calm p99 | calm slowest | nodes' µs an event | MiB | events a CPU-second |
|---|---|---|---|---|---|---|---|---|---|---|
| client-10k | old | 10, 10, 10 | 3.14, 3.06, 3.06 | 5.05, 4.64, 4.66 | 8.0, 7.5, 7.6 |  |  | 185.1, 177.5, 177.6 | 83, 81, 81 |  |
| client-10k | new | 10, 10, 10 | 2.92, 2.99, 2.96 | 5.09, 9.94, 5.79 | 7.6, 17.4, 10.2 |  |  | 207.7, 207.4, 211.9 | 100, 104, 92 |  |
| client-33k | old | 33, 33, 33 | 3.56, 3.61, 3.94 | 5.71, 5.73, 6.58 | 10.2, 11.1, 11.3 |  |  | 91.5, 94.1, 97.0 | 86, 81, 85 | 7383, 7124, 6824 |
| client-33k | new | 33, 33, 33 | 3.50, 3.27, 3.98 | 6.59, 5.66, 7.47 | 12.1, 10.8, 11.6 |  |  | 105.6, 101.4, 110.7 | 97, 102, 93 | 6210, 6579, 5859 |
| client-100k | old | 100, 100, 100 | 6.16, 6.01, 11.97 | 19.93, 19.18, 32.17 | 48.9, 33.6, 49.1 |  |  | 47.8, 46.4, 45.0 | 107, 110, 116 |  |
| client-100k | new | 100, 100, 100 | 7.68, 6.82, 10.62 | 41.05, 25.58, 37.44 | 73.6, 46.5, 64.4 |  |  | 52.9, 51.9, 51.2 | 110, 115, 116 |  |
| client-full | old | 235, 245, 224 |  |  |  |  |  | 24.8, 23.7, 25.6 | 124, 124, 125 | 20536, 21951, 20003 |
| client-full | new | 245, 237, 229 |  |  |  |  |  | 23.5, 24.0, 24.8 | 130, 127, 126 | 22157, 21526, 21007 |
| http-33k | old | 33, 33, 33 | 4.06, 4.17, 3.99 | 6.36, 7.35, 6.66 | 10.7, 10.9, 12.0 |  |  | 110.6, 110.9, 106.0 | 100, 103, 101 | 6116, 6047, 6470 |
| http-33k | new | 33, 33, 33 | 4.14, 8.00, 4.21 | 7.39, 27.70, 7.74 | 15.4, 36.1, 15.7 |  |  | 113.4, 112.6, 115.4 | 106, 107, 105 | 6036, 5712, 5944 |
| http-full | old | 345, 334, 363 |  |  |  |  |  | 17.3, 18.0, 16.4 | 116, 116, 117 | 49860, 48164, 52394 |
| http-full | new | 367, 362, 349 |  |  |  |  |  | 17.1, 17.5, 17.6 | 119, 118, 123 | 50751, 49571, 49500 |
| burst | old | 60, 60, 60 | 5.43, 5.66, 5.55 | 14.62, 13.98, 12.01 | 19.3, 25.2, 18.5 | 11.26, 8.14, 6.50 | 17.6, 11.2, 10.2 | 56.8, 57.2, 58.1 | 88, 90, 86 |  |
| burst | new | 60, 60, 60 | 5.38, 5.21, 5.64 | 13.13, 17.54, 17.92 | 18.9, 33.6, 28.5 | 5.95, 6.40, 6.67 | 8.2, 10.0, 9.0 | 63.0, 63.5, 64.0 | 101, 99, 100 |  |
| slow-disk | old | 10, 10, 10 | 15.44, 14.97, 15.70 | 104.77, 105.15, 105.09 | 159.1, 153.5, 154.8 | 6.17, 8.27, 5.98 | 9.4, 13.5, 8.9 | 165.7, 159.6, 164.3 | 96, 102, 103 |  |
| slow-disk | new | 10, 10, 10 | 3.00, 3.15, 3.51 | 6.83, 9.78, 9.10 | 11.0, 18.3, 15.3 | 7.74, 10.82, 17.90 | 17.3, 24.9, 33.4 | 204.1, 210.6, 225.1 | 110, 100, 99 |  |
| stutter | old | 10, 10, 10 | 2.95, 2.79, 3.21 | 48.90, 49.38, 51.13 | 56.8, 55.5, 59.2 | 8.18, 7.45, 27.18 | 12.1, 14.5, 37.3 | 183.8, 171.6, 195.0 | 100, 95, 93 |  |
| stutter | new | 10, 10, 10 | 3.56, 3.75, 3.87 | 17.81, 16.11, 15.60 | 36.4, 39.7, 20.2 | 12.36, 16.56, 11.85 | 31.1, 32.4, 24.9 | 227.9, 219.1, 227.3 | 109, 105, 104 |  |
| kill | old | 33, 33, 33 | 5.02, 5.39, 5.84 | 92.99, 86.97, 95.36 | 161.5, 162.8, 174.1 | 23.65, 12.21, 9.13 | 36.6, 19.4, 20.2 | 97.2, 97.9, 101.0 | 99, 103, 100 |  |
| kill | new | 33, 33, 33 | 7.30, 6.74, 5.26 | 47.84, 42.21, 38.53 | 78.3, 80.7, 66.8 | 31.93, 30.66, 32.70 | 62.8, 61.4, 78.8 | 110.2, 112.6, 104.2 | 119, 123, 119 |  |
| pause | old | 33, 33, 33 | 5.70, 7.13, 8.18 | 431.36, 534.53, 524.03 | 506.9, 608.3, 595.5 | 8.66, 10.44, 10.18 | 16.7, 21.1, 23.9 | 96.1, 103.3, 99.4 | 107, 105, 113 |  |
| pause | new | 33, 33, 33 | 4.94, 4.82, 4.32 | 31.89, 35.17, 23.55 | 47.6, 62.2, 47.4 | 14.09, 13.46, 14.90 | 61.9, 133.2, 32.6 | 105.7, 103.9, 102.6 | 119, 120, 118 |  |
| cut | old | 33, 33, 33 | 10.40, 8.47, 10.86 | 548.35, 495.36, 531.97 | 630.3, 576.0, 614.4 | 20.32, 27.63, 31.33 | 47.0, 55.9, 62.8 | 98.2, 99.0, 98.4 | 108, 107, 108 |  |
| cut | new | 33, 33, 33 | 4.70, 4.78, 4.46 | 18.43, 31.66, 24.16 | 37.1, 67.5, 42.5 | 10.70, 8.23, 9.14 | 19.8, 16.8, 18.0 | 104.8, 105.2, 104.3 | 121, 117, 119 |  |
| kill-leader | old | 33, 33, 33 | 4.38, 4.12, 4.17 | 234.50, 242.69, 206.72 | 307.5, 315.1, 275.7 | 5.95, 5.86, 6.38 | 9.7, 10.0, 12.7 | 98.7, 96.2, 99.6 | 100, 101, 105 |  |
| kill-leader | new | 33, 33, 33 | 4.46, 3.66, 4.42 | 22.35, 39.84, 20.18 | 82.3, 74.0, 36.0 | 11.10, 49.41, 7.78 | 25.9, 98.4, 16.4 | 109.9, 99.7, 106.8 | 121, 121, 124 |  |
| zone | old | 10, 9, 9 | 71.68, 14.34, 22.06 | 2119.68, 4591.61, 4546.56 | 2236.4, 5660.7, 5586.9 | 5.32, 5.31, 5.05 | 10.0, 21.7, 6.3 | 303.1, 296.6, 304.5 | 108, 109, 107 |  |
| zone | new | 10, 10, 10 | 3.74, 3.60, 4.21 | 18.99, 14.10, 19.12 | 59.2, 32.6, 40.7 | 5.49, 5.68, 6.08 | 6.8, 12.4, 9.1 | 271.9, 261.7, 292.6 | 92, 96, 93 |  |

## One harness alone

`bench/onemachine` of `deb9818` measured `fd5eef8` and `deb9818` three times, old first, on a fresh virtual machine that ran nothing else:

```sh
taskset -c 0-15 onemachine --binary OLD --binary NEW --duration 4s --warmup 2s client-10k client-33k client-100k http-33k | grep RESULT | cut -c1-240
```

A binary's figures are all on one line, so `cut` kept only the first few of `client-100k`. The other three scenarios, memory, events a CPU-second and the count of bad verdicts were lost, and the pipe hid the exit status.

| binary | thousand events/s | p50 | p99 | slowest | nodes' µs an event | peer bytes an event | pacing p99 | others' cores |
|---|---|---|---|---|---|---|---|---|
| old | 99, 100, 99 | 12.70, 4.93, 23.60 | 63.42, 12.33, 136.96 | 109.8, 24.8, 225.2 | 51.3, 46.7, 48.9 | 270, 273, 272 | 0.86, 0.46, 1.43 | 0, 0, 0.6 |
| new | 104, 100, 100 | 66.62, 42.98, 21.47 | **901.12, 251.26, 216.19** | 1283.1, 1238.0, 381.2 | 54.2, 53.3, 52.6 | 343, 346, 339 | 1.87, 1.44, 0.92 | 0.5, 0.5, 0 |

**The new p99 was 14, 20 and 1.6 times the old, where the target is 0.6.** The nodes' CPU for an event rose by 6%, 14% and 8%, within the target of 15%.

The host was busier than before. The machine's processors waited 35, 66 and 163 s in all, in repeats of about 120 s, and the old binary's own p99 varied elevenfold.
So these runs do not say how much of the gap is the code's. But the new binary was worse in all six pairs at this rate, and its two waits of over 1.2 s are unexplained.
