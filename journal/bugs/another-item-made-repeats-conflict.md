# Another item made a repeated export a conflict

**Found by.** A tester of the changes to the connectors, files and the forwarder.

**How it showed.** A connector with no `peers` restarted with one more item, which no span matched. A repeated export marked 20 of 20 keys. So did one across an upgrade.

**Cause.** The connector's name followed from all its types, and is in each event's digest.

**Fix.** It has a name for each kind of event, which follows from that kind and its address.

**Other ways.** The address alone is the same for most connectors, which would then lose each other's order. Release `4e200e32` put the host in the name and no fingerprint in the reference. To match it would bring back conflicts on each new host, and false edges between spans with one id. So the conflict across that upgrade stays.

**Cost.** A stream claims at most 16 names, so a connector opens one more for each 16 kinds. At first more kinds shared a name for each entity, and the step past 16 was again a conflict. Connectors with one address and a kind in common need `peers`.

**Test.** `TestAnotherItemChangesNoEventOfALoneConnector` and `TestALoneConnectorAnswersForAllOfManyTypes`. `TestAnExportMayBeRepeatedAcrossAnUpgrade` is an expected failure.
