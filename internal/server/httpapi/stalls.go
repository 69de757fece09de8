package httpapi

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/base/limits"
)

const (
	// The process notes that it runs at each tick of the node, or else after lateSign. A gap of over shortestStall is a stall.
	lateSign, shortestStall = limits.LateTick, 100 * time.Millisecond
	// aftermath is how long after a stall a post can come that was held up by it, behind a TLS handshake or in a proxy's queue.
	aftermath = time.Second
	// stallMemory is longer than a post that has arrived waits to be read by a process that runs.
	stallMemory = time.Minute
)

// stalls remembers when this process was paused or starved. The kernel dates only a connection's last data,
// so a post may have waited through any stall before that. See journal/bugs/abandoned-post-over-tls.md.
type stalls struct {
	life atomic.Pointer[life]
	late *alarm.Alarm
}

type life struct {
	sign   time.Time
	stalls []stall // the oldest first
}

type stall struct{ from, to time.Time }

// at returns what is known after a sign of life.
func (l life) at(now time.Time) life {
	for len(l.stalls) > 0 && l.sign.Sub(l.stalls[0].to) > stallMemory {
		l.stalls = l.stalls[1:]
	}
	if now.Sub(l.sign) > shortestStall {
		l.stalls = append(slices.Clip(l.stalls), stall{l.sign, now})
	}
	return life{now, l.stalls}
}

// before is for how long stalls may have held up a post until it arrived.
func (l life) before(arrived time.Time) (held time.Duration) {
	for _, s := range slices.Backward(l.stalls) {
		if arrived.Sub(s.to) > aftermath {
			break
		}
		held += max(min(arrived.Sub(s.from), s.to.Sub(s.from)), 0)
	}
	return held
}

// before may be called on waking, ahead of showLife.
func (s *stalls) before(arrived time.Time) time.Duration {
	return s.life.Load().at(time.Now()).before(arrived)
}

// justEnded reports whether a post arrived in the aftermath of the last stall.
func (s *stalls) justEnded(arrived time.Time) bool {
	all := s.life.Load().at(time.Now()).stalls
	return len(all) > 0 && arrived.After(all[len(all)-1].to) && arrived.Sub(all[len(all)-1].to) <= aftermath
}

// watch has signs of life noted until ctx ends.
func (s *stalls) watch(ctx context.Context) {
	s.life.Store(&life{sign: time.Now()})
	s.late = alarm.New(s.showLife)
	s.showLife()
	context.AfterFunc(ctx, s.late.Close)
}

func (s *stalls) showLife() {
	last := s.life.Load()
	s.life.CompareAndSwap(last, new(last.at(time.Now()))) // if another sign has come between, that one serves
	s.late.Set(lateSign)
}
