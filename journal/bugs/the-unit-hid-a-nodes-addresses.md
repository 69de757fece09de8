# The systemd unit hid a node's own addresses from it

**Found** by a tester of the operator's tools, who applied the unit's address families with a seccomp filter. systemd itself was not run.

**How it showed.** A node served at `0.0.0.0`, and a program called it by the machine's address. When the program was killed, none of the 50 events in its ring was checked.

**Cause.** A node lists its addresses over netlink, to know which rings are meant for it. The unit did not allow that family.

**Fix.** The unit allows it. Testing an address by binding to it would need no netlink, but under `ip_nonlocal_bind` it would take every address for the node's own.

**Test.** `TestTheSystemdUnitLetsANodeLearnItsAddresses` reads the unit.
