# Hundreds of clients can keep a shard down

Recorded by the project, as the likely cause of acknowledgements that stalled for 20 s on 400 machines (R21, and perhaps R42). [Crowds of waiting hosts](../crowds-of-waiting-hosts.md) has the history.
There were two causes. But for one rerun, all figures are from the simulator, with 420 slow nodes and 400 clients. No real cluster of that size was run.

## The control group never kept a leader

**How it showed.** Both holders were paused for 4 s, and one of them led the control group. Twelve seconds after the pause nothing was acknowledged, and neither holder had ever been declared down.

**Cause.** A new leader pinged all nodes at once, took in their answers, and sent each the new view, since it had yet to hear from any that could pass it on. That held its heartbeats up for over 440 ms, so it was replaced.
Each successor went the same way, about every 1.2 s. It needs no client: any change of leader among that many slow machines could start it.

**Fix.** After a failover, the first pings to the nodes past the 32nd are 5 ms apart, like all later ones. Voters are pinged at once.

**Failed attempts.** Patience with a new leader, fewer repeated pings, and pings 1 ms apart each left the stall in two or three seeds of four. At 2 ms one seed of four stalled, and `TestWaitingHostsLetAShardRecover` missed its 3 s.

**Cost.** Among 400 nodes, the last hears of a new leader 2 s later, and its changes of the rules wait for that. A stall of 1 s among 320 nodes used to end before the control group had acted, and took 0.3 to 0.6 s to clear.
Now both holders are declared down, as they are in a small cluster, and it takes 0.3 to 3.4 s over four seeds.

**Tests.** `TestHundredsOfSlowNodesKeepANewControlLeader` cuts the leader's power, with no clients. Without the fix, three of four seeds had not declared it down after 8 s, and the other took 2.3 s. All now take 0.7 s.
`TestHundredsOfClientsLetAShardRecover` failed too. On four seeds, all is now acknowledged within 0.3 s of the stall's end.

## The crowd alone fills a leader

After a stall of 1 s, events could still be waiting 12 s later. A slow leader manages about 830 exchanges a second. Each client goes to a new node each second, which makes 400 new requests,
most of two exchanges, before any repeat or ping. Once answers take over a second, they go to nodes that their clients have left. The real client libraries double their patience, which the simulated one never does.

We built these, each on top of the last, and took them all out again. The cells are the seconds to recover for seeds 1 to 3, with a key for each client, and "never" is 12 s.

| change | result |
|---|---|
| first pings 2 ms apart | never, never, 1.0 |
| pings to a silent peer up to four gaps apart; for 10 s after a death, a late node has 1.5 s more before it is declared down | never, 6.0, 1.0 |
| probes of a stalled shard, and reports of parked keys, a gap apart | never, never, 1.0 |
| the same leniency for a disk that seems stuck; only a prompt answer earns quick repeats | 5.3, never, 0.9 |
| the same leniency for a new control leader; repeats two gaps apart after a late answer | 8.7, never, 0.9 |

So telling a leader that is behind from one that is gone stops most changes of leader, but is not enough. Reports of held events are a further load that the reminder gap does not cover: up to 4,000 frames a second at the two holders.

**Fix.** A host keeps its clients while their shard fails over. For 5 s after a shard's epoch has changed, each stream whose events wait for it gets the empty frame of answers that an overloaded node sends.
Both libraries of `160ee38` already stay for that. It is sent only among more than 32 nodes, and only while the host hears its neighbour in the ring, so a host that is cut off still falls silent.
Seeds 1 to 9 now recover in 0.4 to 2.2 s. A simulated client that never leaves its node took 0.4 to 2.2 s too, so no more is to be had this way.

**Rerun.** Among 36 real nodes, both holders of the only shard were paused for 3 s. Twenty Go clients opened 139 new streams before the fix, and 20 after it.

**Cost.** If a host loses only its link to such a shard's leader, its clients wait for the detour or for the 3.5 s of a try, where they used to leave after 1 s.

**What stays.** Senders that post, and leave a node before its 5 s are over, hear no sign of life. A leader that is behind for 5 s with no change of members loses the protection until it is declared down.

**Tests.** `TestHundredsOfClientsLetAShardRecoverFromAShortStall` took 10.5 s without the fix, against its limit of 5. Its simulated client now stays for a sign of life and leaves at a `Retry`, as the libraries do.
All of `TestHundredsOf*` and `TestWaitingHosts*` pass on seeds 1 to 6, where seed 4 used to miss. `TestANodeThatIsCutOffLetsItsClientsGo` and `TestAStreamThatIsReassuredGetsAFrameWithNoAnswers` have the rest.
