# A link that was added late ordered a span's earlier work

**Found by.** A tester of the connectors and files.

**How it showed.** A span shipped an order, heard of the payment a second later, and linked to that. `rove replay` and `rove check` found that the payment came first.

**Cause.** A link ordered the start unless both spans shared a clock, and no server or consumer ever did, even with the same `service.instance.id`.

**Fix.** A link to a span with a later start orders the end. If both name one instance, only marks and children that may be later than that start are open. Otherwise the start is open, which marks a key only if it has an event on both sides. A `process` span starts with its links, as in `rove connect`, which did not have the bug.

**A first version** left nothing open within one process. A tester of the fix showed a server that waited for a payment, linked to it and then shipped, and was falsely `violated`.
Internal spans had always had that. A link has no time, so such work is now `inconclusive`, as is a long poll between two services. `TestWorkAfterALinkedSpansStartIsOpen` failed for all three kinds of span.

**A second version** looked only at direct children, and at marks before those had been made. Its test had only a child, and the next tester found both gaps. Every point under the span is now weighed, once all exist.

**A third version** had two gaps, which a tester of the connectors found with OpenTelemetry's Python SDK. If the linked span linked back, nothing was left open, as at `4e200e32`.
And a link that only looked late, on a clock 50 ms behind, lost the doubt of the linked trace: with a lost span there, `require` was falsely `violated`. That one was new.
A mutual link now leaves the same points open, and a past that may be followed counts if it has an event of the key or is itself open. `TestWorkAfterALinkedSpansStartIsOpen` and `TestALinkThatLooksLateKeepsTheLinkedTracesDoubt` failed before that.

The same tester's random traces showed one more in 3 of 2,500, also new: a server that linked late, answered, and ended after its caller left that caller surely without the link. The call's end is now open (`TestALateLinkOfAServerThatOutlastsItsCallLeavesTheCallerOpen`).

**A tie** was taken for a link from the start, as at `4e200e32`. JavaScript's SDK cuts starts to the millisecond, and 19 of 20 orders that shipped before their payment were `satisfied`.
A tie now counts as a late link, unless the span processes a message or `--awaited` is given (`TestALinkBetweenSpansOfOneMillisecondMayBeLate`). In random traces with steps of under a millisecond, that turned 9% of the `satisfied` into `inconclusive`.

**Other ways.** Doubting every link between processes is sound. But it makes each ordinary consumer's link `inconclusive` unless it names its operation, so it was only weighed.

**The last gap.** If the linked span's clock was so far behind that it seemed to start first, a late link still ordered the start. An ordinary link under true clocks gives the same bytes.
So that other way was taken after all, as `rove connect` had from the start. A span that says that it processes a message keeps its edge, and `--awaited` trusts the clocks.

**Cost.** An ordinary link whose clocks are wrong the other way now gives `inconclusive`.
Each point lists the starts that it may follow, so one span with N late links and N children takes quadratic time. A tester of the fix measured 13 s at 3,000, and over 60 at 6,000, which had taken 1 s. Merging the lists with no search halved that, but the square stays. SDKs keep 128 links by default.
`TestThousandsOfLateLinksTakeNoQuadraticWork` is expected to fail.

**Test.** `TestALinkToALaterSpanDoesNotOrderEarlierWork`. `TestALateLinkShowsUnderAnyClocks`.
