package httpapi

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

func (p page) internals(view *cluster.View, in *request.Internals) {
	p.histogram("rove_commit_seconds", "How long this node waited for the commits that a sender or a verdict was waiting for.", &in.CommitTimes)
	p.histogram("rove_verdict_queue_seconds", "How long events that gave verdicts waited for their turn at this node.", &in.VerdictQueueTimes)
	p.histogram("rove_verdict_monitor_seconds", "How long they then waited for their monitors to come and fold them.", &in.VerdictMonitorTimes)
	p.histogram("rove_verdict_commit_seconds", "How long they then waited for their commits.", &in.VerdictCommitTimes)
	p.counter("rove_appeals_total", "Times that this node told a shard's other holder of a late leader.", in.Appeals)
	p.counter("rove_elections_total", "Times that this node campaigned to lead a shard.", in.Elections)
	p.counter("rove_takeovers_total", "Elections in which this node took a shard from a silent leader.", in.Takeovers)
	p.counter("rove_spare_entries_total", "Log entries sent to spares, in place of late keepers.", in.SpareEntries)
	p.counter("rove_catch_up_bytes_total", "Bytes of log sent to keepers that had missed them.", in.CatchUpBytes)
	p.counter("rove_copy_bytes_total", "Bytes of tables sent to new keepers.", in.CopyBytes)
	p.gauge("rove_copies", "Copies of a shard's tables that this node is sending.", float64(in.Copies))
	p.gauge("rove_uncommitted_entries", "Entries that wait for a quorum, in the shards that this node leads.", float64(in.Uncommitted))
	p.gauge("rove_events_kept", "Events that this node goes on with, after telling their senders to try again.", float64(in.EventsKept))
	p.gauge("rove_parked_bytes", "Messages that wait for a newer view, an election or a read from the disk.", float64(in.ParkedBytes))
	p.gauge("rove_disk_backlog_bytes", "Memory that waits to be written to the disk.", float64(in.DiskBacklog))
	p.gauge("rove_beat_step_seconds", "How long a step of the beat is. It is 0 with no beat, or if the nodes are too far apart.", in.BeatStep.Seconds())
	p.gauge("rove_clock_error_seconds", "The most by which a node's cluster time differs from that of the control group's leader.", in.ClockError.Seconds())
	p.counter("rove_iterations_total", "Times that this node's loop has worked.", in.Iterations)
	p.counter("rove_beat_held_events_total", "Events that waited at this node for a beat, and not at their sender.", in.EventsHeld)
	p.counter("rove_beat_awaited_events_total", "Events whose senders waited or had a backlog, and so took this node off the beat.", in.EventsAwaited)
	p.counter("rove_beat_late_frames_total", "Frames that came between two waves, while this node kept step.", in.LateFrames)
	p.counter("rove_beat_late_syncs_total", "Syncs that began after their step.", in.LateSyncs)
	p.gauge("rove_lanes", "Lanes among which this node divides the shards.", float64(in.Lanes))
	p.gauge("rove_lanes_spread", "Those that have a thread of their own, since one core is not enough just now.", float64(in.SpreadLanes))
	p.counter("rove_peer_frames_sent_total", "Frames sent to other nodes.", in.FramesSent)
	p.counter("rove_peer_frames_received_total", "Frames received from other nodes.", in.FramesReceived)
	p.counter("rove_forwarded_total", "Frames that this node passed on between two others.", in.Forwarded)
	p.gauge("rove_dense", "1 while this node has so many frames that they go through gateways.", float64(in.Dense))
	p.counter("rove_relayed_total", "Frames of this node that went through gateways.", in.Relayed)
	p.counter("rove_bypasses_total", "Times that this node went direct to another, since both ways through gateways had failed.", in.Bypasses)
	p.gauge("rove_detours", "Nodes that this one reaches only through a third.", float64(in.Detours))
	p.counter("rove_questions_total", "References that this node has asked about.", in.Questions)
	p.counter("rove_late_answers_total", "Answers to references that came after their events had been stored.", in.LateAnswers)
	p.counter("rove_unsure_answers_total", "Answers to references that made their events unsure.", in.UnsureAnswers)
	for _, lag := range in.Lags {
		p.gauge("rove_peer_lag_seconds", "How long a member of this node's shards has owed it an answer.", lag.Owed.Seconds(), "peer", nodeName(view, lag.Node))
	}
	const dropped, help = "rove_messages_dropped_total", "Messages and frames that this node dropped. Their senders repeat them."
	p.counter(dropped, help, in.Unserved, "cause", "shard_busy")
	p.counter(dropped, help, in.FramesUnsent, "cause", "peer_unreachable")
	p.counter(dropped, help, in.FramesUnread, "cause", "disk_behind")
}
