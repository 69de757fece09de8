# A chart for Kubernetes

**Problem.** The manifest had never run. It set no zones, so losing two machines of one zone could lose states. It failed the `restricted` profile, and had no forwarder or relay.
Its hook stopped every pod as for a restart, so after a scale-down the cluster awaited pods that would not return, and `rove status` failed for minutes.

## Why a pod is stopping

These were weighed on paper.

| option | verdict |
|---|---|
| Always hand over. | Each rollout copies every shard away and back. |
| A Helm hook that runs `rove node remove`. | `kubectl scale` passes it by, it needs the token to administer, and the kubelet starts a removed node again. |
| An operator. | A second program to ship, for one question. |
| A `preStop` command that reads the scale and signals the node. | It must find the node's process, which is not 1 if the pod shares its processes, and its output is in no log. |
| The node reads the scale at SIGTERM. | Chosen. It is one GET, with no Kubernetes library. |

With no answer the node hands over. That costs copies if the pod does return, while the other guess leaves shards a copy short for five minutes.

## The zone

In 1.34.3, `PodTopologyLabelsAdmission` is alpha and off, so the downward API has no zone. A StatefulSet for each zone needs no rights, but the sets would roll at the same time, and a node that waits a minute for its turn hands over.
So there is one set, and the node reads its machine's label. It keeps the answer, or else a crashed holder could not start while the API server is down.

The price is that a scale-down removes the highest ordinals, whatever their zones. In our runs from eight to five, the rest were 2, 2 and 1 each time, but nothing ensures it.

## The node on the caller's machine

`restricted` forbids `hostPort`. `internalTrafficPolicy: Local` drops traffic while the machine has no ready pod. `trafficDistribution: PreferSameNode` falls back on the others, and is why the chart needs 1.34.

## What the test found

We planned to use only an API server. The same package has the scheduler and the controllers, so the test uses those too, and stands in only for the kubelet and the network. Three of these four would not have shown without them.

1. **Evicting the leader copied 50,694 bytes,** though a whole rollout had just copied none. With zones, two homes often have the same three keepers. While one restarts the other leads the shards of both, and a new leader counted them all as that one's.
   It then gave the remainder of shards divided by nodes to other nodes, and a shard moved. Such twins now share their count. A first unit test, with ten fixed layouts and 1,024 shards, passed without the fix. With 300 random clusters that grew node by node, 26 restarts copied before it and none after.
2. **With `maxSkew: 1`, a pod never came back.** After 5, 8 and 5 holders, the sixth pod's old volume was in a zone that had two already, beside a zone with one. The limit is now 2, and a preference spreads new pods. A later run met the same layout and passed.
   Deleting claims at a scale-down would also mend it, but scaling to 0 would then delete all data.
3. **Helm 4 refuses to change the replicas after `kubectl scale`,** even once it has been given the same number. We had guessed that this would end the conflict. The manual now names `--force-conflicts`.
4. **Two nodes exited with 1 when the whole cluster stopped,** since they counted a dead node that had been removed among those that could take their shards.

It also showed that with five holders in three zones, one has a seat in all 64 shards while the others have 25 to 39. So the default is six.
