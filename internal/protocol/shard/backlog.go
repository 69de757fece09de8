package shard

import (
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/protocol/replica"
)

// A backlog lengthens the pending timeout by a part of itself at a time, to limits.BacklogTimeouts of it. Before format 5, those count from the key's last event.
const backlogSteps = 3

// allowForBacklog is due before a monitor's deadlines fire. An overloaded cluster leaves events with their senders, so one
// that another has waited for since the overload began is probably not missing. See journal/refusing-only-at-admission.md.
func (h *home) allowForBacklog(m *monitor.Monitor, header *replica.Header) {
	now, timeout := h.env.Now, h.env.Pending
	if since := h.env.Watermarks.Backlog(); since != 0 && now-header.Touched < limits.BacklogTimeouts*timeout {
		m.ExtendWaits(since-limits.BacklogNotice+timeout, now+timeout/backlogSteps, (limits.BacklogTimeouts-1)*timeout)
	}
}
