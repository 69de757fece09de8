package env

import "time"

const (
	// reminderCost is about the most that a slow machine spends on a peer's reminder and the answer to it.
	reminderCost = 2 * time.Millisecond
	// Any machine bears the reminders of so many peers, whose frames to it mostly share packets.
	fewPeers = 32
	// longestReminderGap keeps a wait for a reminder well within a sender's patience.
	longestReminderGap = time.Second
)

// ReminderGap is the least time between two probes, appeals or repeats that one late answer causes. A node that is late
// is late for all its peers at once, and their reminders must not be what keeps it late. See journal/crowds-of-waiting-hosts.md.
func (e *Env) ReminderGap() time.Duration {
	return min(reminderCost*time.Duration(max(0, e.countNodes().present-fewPeers)), longestReminderGap)
}
