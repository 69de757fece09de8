# Separate tokens, and secrets that change on a running cluster

**Problem.** One token let any service that emits also replace the rules. Changing it or the cluster key took an outage, a renewed certificate was never loaded, and SIGHUP ended a node.

**Tokens are each node's files.** Keeping them in the control group would change them everywhere at once, but would put secrets in every data directory and backup, and would need a leader to withdraw one.
Files are also what secret stores and certbot write. A call's kind follows from its method and path, and whatever is neither sending nor reading is for administrators, so a new call that changes something starts out closed.
A token to emit may read `/v1/cluster`, because `rove emit` learns there for how long it may repeat an event. Streams end when their token is withdrawn, or a withdrawal would mean nothing for a long-lived sender.

**Files are read twice a second.** A watch by the kernel misses the links that Kubernetes and certbot swap, unless it follows each directory on the way. A change counts once it has been read twice alike,
since an empty, half-written file of tokens would otherwise shut senders out. A bad file leaves the last good value, and raises a metric, since that node would not start again.

**The cluster key changes in two steps.**

| option | why not, or result |
|---|---|
| show the first key, and accept any | It takes three steps. Someone who puts the new key first at once cuts nodes apart, and only at the next dial, long after the change. |
| **the dialler names its keys, and both use one that they share** | Chosen. The order of the lines does not matter. |

The names are the public keys, sent as TLS application protocols. So someone who only listens now sees a public key, where before that took a connection to the peer port. Guessing a key from it costs 100,000 rounds of PBKDF2 a try, as before.
Connections that were made with a removed key are closed, so the removal takes effect, and a mistake shows at once.

**Shown by** `TestSecretsChangeUnderLoadWithNoFailedCall`. It changes all three kinds of token, the key and the certificate, a node at a time, while three senders post with no retries. No post fails, and a reader gets one verdict for each parcel.
The delay that a closed peer connection adds to the events under way was not measured.

**systemd.** The unit's user could not read a key of root's. `LoadCredential=` copies files only at a start, so the unit has a group for the directory of secrets instead. It has not been run under systemd.
