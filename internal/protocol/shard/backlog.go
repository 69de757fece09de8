package shard

import (
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// A backlog lengthens the pending timeout by a part of itself at a time, to backlogTimeouts of it. Before format 5, those count from the key's last event.
	backlogSteps, backlogTimeouts = 3, 10
	// backlogNotice is how long senders may have been held back before a node says so.
	backlogNotice = time.Second
)

// allowForBacklog is due before a monitor's deadlines fire. An overloaded cluster leaves events with their senders, so one
// that another has waited for since the overload began is probably not missing. See journal/refusing-only-at-admission.md.
func (h *home) allowForBacklog(m *monitor.Monitor, header *replica.Header) {
	now, timeout := h.env.Now, h.env.Pending
	if since := h.env.Watermarks.Backlog(); since != 0 && now-header.Touched < backlogTimeouts*timeout {
		m.ExtendWaits(since-backlogNotice+timeout, now+timeout/backlogSteps, (backlogTimeouts-1)*timeout)
	}
}
