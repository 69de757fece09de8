# A false alarm hid a later loss

**Found by** a tester of the rings.

**How it showed.** A program's agent was down for longer than the pending timeout. Its events came after all, and an operator resolved its `*`. It then lost 100 violations with its machine, and no open verdict said so.

**Cause.** A process had one key, and a key has one mark.

**Fix.** A process that has shown life since its last verdict gets the next under a new key, such as `NAME#2`. Its node and both heirs may report one loss, so they go by the cluster time of that verdict's commit. A first version compared wall clocks, whose error could have hidden a loss.

**Cost.** One lookup for each earlier loss.

**Test.** `TestEachLossOfASenderGetsAVerdictOfItsOwn`.
