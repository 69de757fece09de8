# Verdicts expired while they waited in a reader's buffers

**Found by.** A second tester of the connectors.

**How it showed.** A forwarder with a slow receiver worked through 30,000 verdicts, past their retention of 20 s. Left alone, or with another node killed, it
delivered them all. When its own node was killed, or it was restarted, it got 410 at once, after 8,357 and 6,415, and sent its notice of a loss.

**Cause.** A home keeps verdicts from the place that the feed has sent. What lies in sockets and in the reader's queue
counted as read, and expired. A break then took the reader back to a cursor before that.

**Fix.** Only the reader knows how far it has got, so it says so. `POST /v1/verdicts/hold` passes a cursor on to the homes, as the hold that a paused feed already sends.
The commands post theirs every 1.5 s while they are behind. That is while they wait for the network for under a quarter of the time, or while the forwarder's stored cursor stands still behind its stream's.
A reader that keeps up sends nothing. Another program must make the call itself, and without it still gets an honest 410.

**Other ways.** Keeping the last megabytes for every follower needs no call, but would keep a quiet cluster's data past its retention, and no size is right behind a proxy.

**Cost.** One more call in the interface. A reader that is behind costs one small message for each shard every 1.5 s.

**Tests.** `TestAVerdictThatWaitsInAReadersBufferIsKept` and `TestAVerdictThatWaitsForItsReceiverIsKept` (internal/tools/forward) both get 410 without the fix.

**Rerun.** On three real nodes with `--retain 20s`, a forwarder with a slow webhook was killed 31 s into 3,500 verdicts, and started again. It used to report a loss after 3,032, and now delivered them all.
