# A shared instance id ordered two pods by their clocks

**Found by.** A tester of the changes to the connectors, files and the forwarder.

**How it showed.** Two replicas had one `service.instance.id`, and clocks 300 ms apart. A shipment that came before its payment was satisfied.

**Cause.** [An earlier fix](collectors-split-one-process.md) let an equal id outweigh the host and the pod.

**Fix.** That part is undone. Where id and place contradict each other, the trace is marked, so it neither passes nor fails.

**Other ways.** An id that looks random could be trusted, but a setting can hold one too. The file does not tell the two cases apart.

**Cost.** A trace whose Collectors wrote different hosts over one process is inconclusive.

**Test.** `TestOneInstanceOnTwoHostsNeitherPassesNorFails`.
