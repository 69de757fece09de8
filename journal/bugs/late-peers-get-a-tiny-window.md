# A starved cluster marked 400 lost monitors a second

**Seen** in `TestAStarvedClusterMarksLostStatesInTime`, where 1,841 of 10,000 marks came in time.

**Wrong guesses.** The marks were thought to lack CPU, and then the reader's pages to be too small. But the home had 8,245 entries in its logs within a second, and committed 400 a second.

**Cause.** A late peer gets only 32 KiB in a round trip, since commits go on without it. Here every peer was late, and a round trip took a second.

**Fix.** If a shard has no quorum of prompt members, and answers are usually that slow, a late one gets 1 MiB. All marks then came after 25 s, of the 27 that are promised.
Without the second condition, an event in an overload cost a third more, since all peers are late there too. No real starved cluster was measured.
