# Names and data show where they should not

**Found by.** Recorded by the project (R34).

**How it showed.** Behind a private proxy that does not name its callers, outsiders get plain tokens. Expired key names stay in `MANIFEST-*`, and data in the
logs that are kept for an absent member. A node may listen beyond loopback without HTTPS.

**Fix.** The first is [mended](hidden-outsider-gets-plain-token.md), and so is [the second](expired-keys-linger.md).

**Other ways.** The contract fixes what a node needs to listen beyond loopback, and HTTPS is not part of it.

**Rerun.** There was no script.
