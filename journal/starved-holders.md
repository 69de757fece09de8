# Starved holders, and the peak on many machines

## The questions

These were written before any machine was started.

On 400 machines at a million events a second, six starved holders put every machine 11 s behind. On 32 cores, 48 processes at 200,000 events a second with two of twelve holders stopped for half of each 100 ms (`bench/onemachine starved`) had a p99 of 143 ms, and `bench/model -starved 3` had 0.5 s. Neither fell behind: on one machine a packet costs almost nothing, and the model's senders have no backlog.

1. Does a sixth of the holders, stalled with their kernels and networks, put a cluster of real machines behind every time?
2. Which of these ends that, and what does each gain by itself: calling a starved holder slow within seconds, a backlog that hurries nobody, and hosts that do not rest while their frames are forwarded?
3. Where do a calm peak's 88 ms go, and which of the turns can go?

Half of the size gives each holder and host the same load: 18 holders with four cores, 180 hosts with one, and 500,000 events a second.
