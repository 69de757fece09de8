# An old connector took back its successor's types

**Found by.** A tester of the connectors.

**How it showed.** Its node restarted while both ran, and 20 of 20 paid orders were then violated.

**Cause.** Each connection announced again, and the last announcement stood.

**Fix.** Each process repeats its types every second, which costs nothing unless one is missing. A type goes once none has claimed it for 30 s. Only a first start with `followed`, or with no wildcard, takes those back at once.

**Other ways.** If repeats only added types, a predecessor's would stay for good after each rollout.

**Cost.** A type that is left out causes doubt for up to a minute longer.

**Test.** `TestARunningConnectorsTypesStayAndOthersGo` and `TestATopicHasOneSourceWhoseTypesStay`.
