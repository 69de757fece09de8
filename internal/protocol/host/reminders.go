package host

import "time"

// reminders spaces out the repeats to shards that have served nothing lately. Such a shard is more likely to
// be late than to have lost a message, and in a large cluster hundreds of hosts are then waiting for it.
type reminders struct {
	servedAt []time.Duration // by shard
	sentAt   time.Duration
}

// trustedFor is how long after its last answer a shard is sent repeats as often as in a small cluster.
const trustedFor = 2500 * time.Millisecond

func (r *reminders) served(shard int, now time.Duration) {
	if shard >= len(r.servedAt) {
		r.servedAt = append(r.servedAt, make([]time.Duration, shard+1-len(r.servedAt))...)
	}
	r.servedAt[shard] = now
}

// mayRemind is asked of a request that is due to be sent again. Those that must wait leave in the same tick, and so share frames.
func (h *Host) mayRemind(s *resident) bool {
	r, now, gap := &h.reminders, h.env.Now, h.env.ReminderGap()
	switch {
	case s.phase != acquiring && s.phase != committing:
		return true
	case s.shard < len(r.servedAt) && now-r.servedAt[s.shard] < trustedFor:
		return true
	case now-s.sentAt < gap || now != r.sentAt && now-r.sentAt < gap:
		return false
	}
	r.sentAt = now
	return true
}
