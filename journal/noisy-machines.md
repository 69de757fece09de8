# Takeovers among noisy machines

## The problem

On 500 virtual machines that lost 7 to 40% of their time to their hosts, a cluster with no fault had 13 to 31 takeovers a second, and sent 20 to 50% of its entries to spares too.
We suspected that noise passed for failure and fed itself, and that members should be more patient.

## The model

`bench/model -steal` stalls each machine at random, for a share of its time that differs between machines. Half of the stalls last under 2 ms, and one in a hundred over 33 ms. That distribution is a guess.

```sh
go run ./bench/model -nodes 60 -holders 42 -shards 256 -rate 15000 -round-trip 2ms -packet 15us -for 6s -steal 0.15
go run ./bench/model -nodes 24 -holders 20 -shards 120 -rate 8000 -round-trip 2ms -packet 15us -for 10s -steal 0.15
```

The first has 10 to 21 takeovers a second, about as on the machines, but sends only 7 to 10% of its entries to spares. The second has no ferry. Each figure is one seed's.

| a member is late, or a leader replaced | 24 nodes: p99, ms | takeovers | µs an event | 60 nodes: p99, ms | takeovers |
|---|---|---|---|---|---|
| as before | 119, 133, 125 | 39, 39, 24 | 171, 170, 168 | 152, 135 | 126, 63 |
| by the median peer's peak, and not the least ([patch](noisy-machines.patch)) | 119, 139, 126 | 26, 43, 46 | 168, 168, 172 | | |
| with a takeover only after twice the peak | 145, 126, 174 | 13, 27, 36 | 166, 168, 169 | 149, 138 | 80, 21 |
| with spares, and no takeover | 123, 251, 145 | 0 | 167, 167, 164 | 165, 146 | 0 |
| only after a second | 156, 143, 144 | 0 | 168, 165, 164 | 181, 320 | 0 |

## The choice

**The takeovers were left as they are.** The limit already follows the slowest of some hundreds of answers, so a takeover comes about once in ten seconds for each holder. It counts once for each of that holder's shards.
In the model, takeovers and spares take a sixth or more off the p99 for 3% more CPU, and their number does not grow during a run.

## The epochs and the uneven homes

The machines seemed to have had 15,000 epochs in nine minutes, and we suspected that slow holders were being marked. **That figure counts nothing.** It is the growth of `epochs` in `/v1/cluster`, a sum of the shards' epochs, each of which is the index of the view that began it.
A fill raises that index by hundreds with no epoch, since each holder's time to copy doubles up to six times. So one holder's brief failure, which gives about 30 shards a new epoch, can add thousands. We can no longer tell how many there were.

Three runs of 400 s in the model, with 42 holders and `-steal 0.15`, had 0, 1 and 15 views, and no node was ever slow in a second's last view. The third had 86 epochs, which added 1,327 to the sum, and one holder had 13 homes for a time. That fits one stall that passed for a failure.

**Among 500 machines, such homes probably never came back.** Any node's failure or return held all rebalancing back for 10 s, and two of the hosts had links that failed now and then. That would leave a holder with none and its backup with 14, as we saw.
Only nodes that store now count (`TestHomesComeBackThoughAHostKeepsFailing`). A holder that keeps failing still holds it back.

Two more changes came of reading the code. A slow holder's homes all went to its backup, and now spread on from there with no copy, so that none has over half as many again as its share. And slow hosts no longer use up the number of holders that may be slow.
None of this has run on noisy machines.

## What went wrong

In our first runs every variant had a p99 of about 220 ms, and takeovers seemed to gain nothing. A simulated sender left a machine that was stalled, and tried another up to 200 ms later. Real senders stall with their machine.
