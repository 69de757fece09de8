# Searches that found nothing, and a link for each request

**Found** by a tester who followed the page for those on call, on real processes.

| what happened | cause | now |
|---|---|---|
| 300 violations from spans had 300 links. With 80,000 sources such as `depot-UUID`, the manual's first command got 400, and `--service depot` found none of them. | Any source of an unknown form was a service. | A name ends before a UUID or 16 hexadecimal digits (`TestServiceOf`). |
| `--since 23:00` matched nothing earlier in the day, as it would just after midnight. | A time of day was today's, even in the future. | It is the latest such time, and `--until` is the first after that (`TestATimeOfDayReachesBackOverMidnight`). |
| `--link 'shop->payments'` matched none of 2,678 verdicts. | The text was compared whole. | The spaces are optional (`TestIsLink`). |
| The page said that no verdict matches before its first answer had come. | That line began visible. | It begins hidden. |

A container's host name has 12 hexadecimal digits and lasts for many requests, so it still counts as a service.

**Spans.** That rule alone would make all spans `unnamed`, so a span's source now begins with its service. The peer that gathers a trace names sources in its answers, so it now gets the service of each span that has events.
The connector's random test forbade that name in a skeleton. It now allows it in that one field, and forbids a secret among the resource's other attributes.
