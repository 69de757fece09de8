# Carrying context without forgetting an edge

**Problem.** A missing edge looks exactly like a race, so it becomes a false violation. The client has bounded memory
and bounded headers, and must never lose an edge in silence. The options below were weighed on paper, except where
a figure is given.

**How does a response get back to the caller?** An `http.RoundTripper` cannot return a context.
- Immutable tokens in the context, with a call after each response. Forgetting that call is a false violation.
- **Chosen: a flow that grows in place.** The cost is that goroutines which share one can pick up each other's edges.
  Those edges are true, but they hide a race on lucky runs, hence `Fork`.

The chosen way had its own trap, found while writing the OpenTelemetry propagator: a second layer that imports the same
header made a new flow, and the outer layer's response then lacked the handler's events. Importing the same text
now keeps the flow, and the middleware adds its header instead of replacing one. The first draft of the database example
had the same fault, with `Import` where it needed `Absorb`.

**What does a response carry?** Only the changed keys would be shorter, but a caller that replaces its token with the
response's would lose the rest. It carries everything. For the same reason the caller does not assume that the response
implies what it sent: a proxy may have stripped the request's header.

**Keys in clear, or hashed?** A hash makes 128 bytes hold for any key. But a gateway that only joins twenty answers
would have no name under which to emit the join event. Keys are in clear, and the bound holds up to 40 bytes of entity and key.
A test joins 1,000 processes at that size.

**Join events** get a source of their own. In the process's own sequence they would order its later events after
everything joined, so a verdict could depend on how wide a token happened to be. The cost is one source in the
monitor for each join.

**A lost edge** becomes a dependency on `lost-context`, which never arrives. The nodes need no code for it. A token that was
cut or damaged is "lossy": every key that it does not list is suspect, new keys included. A filter of the omitted keys
would spare those, but would have to fit in a header that is already full.

**A full key table** forgets nothing. Only keys with nothing unanswered count against its limit; the others each
have an item in a bounded buffer, so they are bounded already. One hole remained: if a drop went into the filter, or its
notice was refused, the monitor does not know that ID, and the key's next generation would skip it. The client keeps
those keys in a filter for a day, by entity so that a misspelled entity cannot fill it for the others. The monitor also
stops trusting generations once a filter has marked it.

**Hints.** A token names the node of its latest event. Replaying 20,000 Kestrel parcels offline, that is the last host for
92% of hops on 5 machines and 91% on 400. Nearly all misses are the second branch of a fork, which cannot know of the first.
The first run on a real cluster showed only 66% direct hops, and the hints looked guilty. Sampling the counters through a
second run (5 nodes, 5,000 events/s) showed 34% in the first 3 s, while the load tool populates the cluster at full speed, and
**88%** (24,241 of 27,687) over the next 15 s.
