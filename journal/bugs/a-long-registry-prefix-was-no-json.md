# A long registry prefix was no JSON

**Found by** a tester of the connectors (sources-20).

**How it showed.** With Apicurio's prefix of nine bytes, every Kafka record was a reject and a break.

**Cause.** Only five bytes were taken off.

**Fix.** Nine are tried if five leave no JSON.

**Test.** `TestARegistrysPrefixIsTakenOff`.
