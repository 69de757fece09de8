# Shards were called lost while their members ran

**Found by.** A tester of the core. A run on 400 machines had shown it too, with no failure at all.

**How it showed.** One of five nodes was killed while their links were full. For 30 s the status called up to 205 of 256 shards lost, and advised `rove recover`, which marked most keys.

**Cause.** A candidate reported its shard lost after 3 s without enough promises, even if those only waited in a link, and the view had their senders up.

**Fix.** It reports a loss only if the promises would not suffice even once every acceptor that is up has given one.

**Cost.** A shard whose members are all up but can't reach each other waits for the network, and `rove recover` leaves it alone.

**Tests.** `TestAShardWhoseAcceptorsAreOnlySlowIsNotLost` and `TestAShardIsNoLongerLostOnceItsAcceptorsAreUpThoughSlow`.
