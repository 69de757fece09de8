# Some refusals of timely answers were forgotten

**Found** by two testers. Answers that got 429 or 503 in time and were stored just after their deadlines were `overdue`: up to 89 of 288 when 300 bodies came at once, all if a put had changed the awaited type, and about half at a node that was starting or stopping.

**Cause.** Five ways out made no note. Only 32 refused bodies were searched at a time. Only the newest rules said what an answer is. A node with no view did not read the body. A stopping node did not wait for its letters. And a body that was cut off for stalling, as happens on a busy machine, was not searched at all.

**Fix.** Refused bodies take turns, also those that were cut off. Answer types are those of every stored version. A starting node keeps its refusals for its first view, and dates none before its time began to run. A stopping node closes its port, and then waits up to 1.5 s for its letters to be confirmed.

**What failed.** With only that, a recorded run had timeouts 7.3 s late after a planned restart. Senders had taken refused events elsewhere within 50 ms, before any round had shown their keys to be held, so nobody told the registrars of the commits. While a node restarts or leaves, hosts now list their commits for 2 s, and tell of those whose keys turn out to be held.

**Cost.** That list takes up to 4 MB. A 429 can take up to 2 s longer in an overload. A node compiles each stored version once, in the background, after it starts.

**Tests.** Those of `refusals_test.go` in `httpapi`, and of `answer_types_test.go` in the simulator.
