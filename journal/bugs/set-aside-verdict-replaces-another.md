# A verdict that was set aside replaced another with the same id

**Found by** a tester of the operator's tools. A failing receiver left ten violations in `FILE.refused`. A restore had their triggers judged again as `missing_event`, and only those arrived.

**Cause.** The file was named by the id alone. A delivery could also delete a file that had been replaced meanwhile.

**Fix.** The name has a hash of the body too, so no file ever changes.

**Test.** `TestAVerdictThatIsSetAsideReplacesNoOther` failed without it.
