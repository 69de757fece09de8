package host

import "time"

// trustedFor is how long after its last answer, or into a new wait, a shard is sent repeats as often as in a small cluster.
const trustedFor = 2500 * time.Millisecond

// mayRemind spaces out the repeats to shards that have served nothing lately. Such a shard is more likely to be late than to have lost a
// message, and in a large cluster hundreds of hosts are then waiting for it. Those that must wait leave in the same tick, and so share frames.
func (h *Host) mayRemind(s *resident) bool {
	now, gap := h.env.Now, h.env.ReminderGap()
	switch {
	case s.phase != acquiring && s.phase != committing, min(s.waited(now), now-h.stalls.of(s.shard).servedAt) < trustedFor:
		return true
	case now-s.sentAt < gap || now != h.remindedAt && now-h.remindedAt < gap:
		return false
	}
	h.remindedAt = now
	return true
}
