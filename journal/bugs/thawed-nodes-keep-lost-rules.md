# Nodes that thawed after a recover kept rules that were lost

**Found** by a tester of the operator's tools. Three frozen nodes came back after `rove recover` had gone on from older rules. Verdicts stopped, and then 60 of 100 keys were judged by the lost file.

**Cause.** The numbers of rules come again, and a running process keeps compiled rules and its watermark by number.

**Fix.** A process that is given a view without rules that it has had starts again, on the same disk and with no supervisor.

**Cost.** That node's callers are cut off once.

**Test.** `TestNodesThatThawAfterARecoverForgetTheLostRules` got no acknowledgement without the fix. The tester's script now gets every acknowledgement, and 100 of 100 violations.
