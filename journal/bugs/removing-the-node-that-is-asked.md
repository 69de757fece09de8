# Removing the node at `--url` waited for the whole timeout

**Found** by a tester who ran `rove node remove` against the node that was to go, as the default URL does on that machine. The node left at once. The command went on asking it in silence until `--timeout`, which is an hour by default.

**Fix.** After 15 s with no answer it exits with 2, and says to ask a node that stays. It can't succeed, since a node that has crashed looks the same. To refuse at the start would also refuse some calls through a load balancer.

**Test.** `TestRemovingTheNodeThatIsAskedEndsSoon`.
