# An event with a reused number passed as a repeat

**Found by.** A tester of the connectors (connectors-4). The project had recorded the window (R14).

**How it showed.** A failover lost a key's last 300 events, which had been relayed. Its next event, an unpaid release, was acknowledged as a repeat, with no
verdict and no mark.

**Cause.** The database gave the number out again, and a monitor compared only each source's first event and the key's latest 256.

**Fix.** The outbox [no longer reuses an identity](outbox-reuses-identity.md), so the event is judged. For senders of one's own, [the window has grown](old-identity-passes-as-repeat.md).

**Test.** `TestNoIdentityIsGivenOutAgainAfterALoss` (internal/tools/outbox) runs a failover to a real replica and two kinds of restore against a real cluster.
Without the fix, the key `busy` had no verdict.

**Rerun.** The script held: the release was `violated`.
