# A post that its sender gave up loses its age over TLS

A tester of the core paused a node for 9 s, sent it 20 triggers with `rove emit`, and sent their answers to another node as it woke.
Under `within: 5s` all 20 were `satisfied`, in five runs of five. Without TLS all were `overdue`, and so they were with TLS and a pause of 6 s.

A node dates a post by the kernel's time of the connection's last data. We took that for the time of the post.
`rove emit` closes after 7 s, and over TLS a close is data. The second try states the true age, but a repeat moves no cutoff.

The bug is open, with `TestAPostThatItsSenderGaveUpKeepsItsAge`. Two fixes were proposed, and neither has been tried.
A node could refuse a post whose connection has ended already, or it could count from its own last sign of life.
