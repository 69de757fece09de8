# Tokens in baggage go only to named hosts, and are lossy

## Problem

A service with only OpenTelemetry forwards `baggage` and drops `Rove-Context`. With one between two services that use rove, healthy orders were violated.

Baggage mends the request's edge, but goes one way. If A calls M, and M calls B and then C, two edges are still lost: from B to C, and from both to A's next events. Neither A nor C can know which keys B touched.

## Options

All but the last were weighed on paper.

| option | finding |
|---|---|
| Always send it, and doubt nothing | Both lost edges give false violations, in a set-up that seems to work. |
| Always send it, and doubt every plain answer | It is sound, but A can't tell M from a search index. One call to any plain service would turn a flow's true violations into `inconclusive`. |
| Doubt only the keys that the request named | It has the same cost for those keys, and is wrong for others. |
| B stores a lossy note under A's reference, A stores an empty one later, and the first stands | It needs no setting. But it is a race, so a stalled or killed B gives a wrong verdict. Every plain call would also delay verdicts. |
| Send it only to hosts that are named, and doubt at both ends | Chosen. Other requests keep their bytes, and pay for no sealing. |

The sender makes the token lossy, so a reader needs no rule of its own, and a stale copy that OpenTelemetry carries further is harmless. It is sealed, since OpenTelemetry forwards baggage to third parties too.

## What it costs

Across such a service, a rule that holds by the request's edge is satisfied, and a missing step is `inconclusive`. To prove that one is missing takes a client library there.
A host that nobody names loses its edges unmarked, as before. gRPC callers [sent no baggage at first](bugs/grpc-callers-sent-no-baggage.md).
