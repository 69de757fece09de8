# Keeping names from third parties

**Problem.** With OpenTelemetry's global propagator, every call to a third party carried other parcels' keys and our services' names. The HTTP and gRPC wrappers did the same
for any host and after any redirect, and the middleware told any caller. The manual only advised against it. The options were weighed on paper.

| option | verdict |
|---|---|
| A list of our own hosts | A propagator is never told the host. And a host left off the list loses its order. |
| Send outsiders a lossy token with no keys | Safe, but our own services under public names become inconclusive until someone configures them. |
| Hash the keys | Parcel numbers can be guessed, and a receiver needs the sources in clear for `after`. |
| Encrypt every token | The simplest, but clients of `fd5eef8` could read none, and the bound of 128 bytes would go. |
| **Encrypt wherever an outsider may be** | Chosen. A public host that is ours needs no setting, and private hosts get what old clients read. |

The secret defaults to the bearer token, which every deployment beyond loopback has. A cluster with none is on one machine, so the kernel's boot id serves; a constant would have been no secret.
Fetching a secret from the cluster was turned down, since a client must work before any node is up.

A sealed token uses the same header as a plain one. An old client then reads it as damaged and is inconclusive, where under a new header it would have seen no token and given a false violation.
Old and new clients were run against each other on private addresses, both ways, over HTTP, unary gRPC and a stream's first reply: all six verdicts were `satisfied`.

**What remains.** A sealed token's length shows roughly how many keys it has. A proxy on a private address that does not name its callers looks like one of our old services, so its replies are
plain unless `AlwaysSeal` is set.

## Room in a response

nginx reads a response's whole head into 4 KiB, and answered 502 from about 175 parcels. A response's token now gets 3,500 bytes less the other headers, and a gateway joins the
origin's token with its own instead of adding a second. Keys that don't fit are inconclusive. The manual's "about 300 keys" held only for short keys; `TestKeysInAHeader` now pins its figures.
