# Two runs on one-core nodes gave no report

Recorded by the project (R49). Their errors were not kept. **It was not reproduced, and the cause is not known.**

We ran `rove load` at 33,000 events/s three times against three real nodes with one core each. Every run gave a report with no bad verdict, although the nodes carried only 19,000 to 26,000 events/s, and verdicts came up to 14 s late.

By its code, the tool prints no report if it can't install its rules or subscribe, or if events go unanswered for `--settle` while it populates the cluster. It then exits with the cause.
