# Questions in a crowd

**The problem.** Events whose references nobody answers made each further event dearer, until the cluster [carried next to nothing](bugs/open-questions-choked-the-cluster.md).
Three nodes shared one busy core, and were offered 8,000 such events a second for 70 s. Each row adds to the one above, and is one run.

| design | carried in the last 20 s, a second | judged |
|---|---|---|
| a walk in each tick | 600 to 760 | under 2% |
| a heap of looks | 721 | 30,597 |
| rations, and hosts that leave events to their homes | 1,378 | 114,614 |
| no patience for a connector that is not there, and no search for its stored notes | 5,834 | 327,389 |

**The heap** took away the walk, but repeats and the collector then filled the core. A question enters it only once it has outlived a tick, since most are answered before that.

**Rations** carried 5,500 to 7,900 a second for 40 s. Then a backlog had stopped all giving up, and the timers of 180,000 waiting monitors took over. A writer's queue moves by four questions in a tick, and by four more for each note that it brings.
So a writer that returns has 30,000 questions within a second, and a lagging one is asked about as fast as it can answer. Each question is repeated once more before its end, so a ration never turns an answer into doubt.

**Patience** in a backlog is for replies that wait behind their writer's events. A topic's records have no stored notes, so if each message has come back with the word that no stream has the topic, no reply is waiting anywhere.
That does not hold for a library or a database, whose note may be on its way to the store. Those keep their patience, within the limit on inquiries.

**Options that lost, and were not built.** A lower limit on all repeats would starve the questions to live writers. A longer pause for all would end some questions with no repeat since their writer's return.
