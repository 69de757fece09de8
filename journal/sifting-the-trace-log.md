# Sifting the trace log

## Problem

At 4,000 events a second, a node's trace log was full after seven minutes, while verdicts stay for a day. A violation then showed only its message.
The machines where a key's events happened never learn its verdict, and its home does not know those machines.

## Options

All but the last were weighed on paper.

| option | finding |
|---|---|
| Every node follows the verdicts that are not `satisfied` | Among 1,000 nodes each such verdict is sent 1,000 times, and each node renews 1,024 shards. |
| The home tells the key's hosts | Each monitor would have to store its hosts, which every event pays for. A host that is down misses the word. |
| A node asks each key's home before it drops the events | That is a cold read for about every second event. |
| One node sends the flagged hashes to all | Each node needs the day's whole set, and a place in the stream that outlasts restarts. |
| A node asks one node about the hashes of a file that it is about to drop | Chosen. It costs at most 4 bytes an event, nothing while the log has room, and nothing is stored but the events. |

Writing the picked events back to the head of the same log would have needed no second folder. But each turn of the log would copy them again, a storm of violations would fill it for good, and they would outlive their retention.

## Limits

Events that left the log before the verdict came are gone, as are those of a key that is flagged while they are in the log's oldest eighth.
While a shard does not answer, nothing is sifted, and removal does not wait. We have not measured the one node's load among 1,000.
