# Workers of uWSGI never sent an event, or hung

**Found by.** A tester of the clients.

**How it showed.** With uWSGI's default preloading, 20 of 20 violations had no verdict or mark. Two or three of eight workers ran no Python at all.

**Cause.** uWSGI forks in C and runs none of Python's hooks. A worker rang for a thread that only the master had, and hung if that thread held the interpreter at the fork.

**Fix.** Each use of the sender or of a ticket compares the process's id. No thread starts in uWSGI's master, or where uWSGI lets none run, and `emit` sends by itself there.

**Cost.** A few calls of `getpid` for each event. An `emit` where there can be no thread waits for a round trip, or in an outage for 10 s out of every 110. A worker gets the cluster's secret only with its first use of the client.

**Test.** `test_uwsgi_forks_no_thread_and_each_of_its_processes_sends`.
