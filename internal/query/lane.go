package query

import (
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/wire"
)

const (
	// lanes is how many groups a feed makes of the homes. Each can have a relay.
	lanes = 8
	// In a smaller cluster, pages ride in frames that are sent anyway.
	fewestNodesToRelay = 32
	// A lane gets a relay if it brought busyFrames in countFor, and keeps it down to half of that.
	busyFrames = 150
	countFor   = 300 * time.Millisecond
	// A relay that brings nothing for silentFor may have failed, and its lane goes without one for shunFor.
	silentFor = 80 * time.Millisecond
	shunFor   = 3 * time.Second
)

// lane is a group of homes, as one feed hears them. In a large cluster each has too few verdicts
// to batch them, and together they would swamp the reader's node with frames. So a busy lane's
// homes send through one of their number.
type lane struct {
	via      cluster.NodeID // the relay, or 0
	lastHome cluster.NodeID
	frames   int // that the pushed pages would take without a relay, roughly
	heardAt  time.Duration
	judgeAt  time.Duration
	shunning bool // until judgeAt
}

func (l *lane) shun(now time.Duration) { *l = lane{judgeAt: now + shunFor, shunning: true} }

func (f *Feed) laneOf(home cluster.NodeID) *lane { return &f.lanes[home%lanes] }

// via returns the node through which a shard's new verdicts should come, or 0.
func (f *Feed) via(shard int) cluster.NodeID {
	env := f.calls.env
	if home, _ := env.Route(shard); home != env.Self() {
		return f.laneOf(home).via
	}
	return 0
}

// notePush counts a page that a shard's home sent unasked.
func (f *Feed) notePush(shard int) {
	env := f.calls.env
	home, _ := env.Route(shard)
	f.shards[shard].unproven = 0
	if l := f.laneOf(home); home != env.Self() {
		if l.heardAt = env.Now; home != l.lastHome {
			l.lastHome = home
			l.frames++
		}
	}
}

// noteAnswer leaves a relay that a home seems unable to reach: the home has verdicts, and pushed none since its last answer.
func (f *Feed) noteAnswer(s *feedShard, p *wire.Page) {
	env := f.calls.env
	home, _ := env.Route(p.Shard)
	if l := f.laneOf(home); l.via != 0 && s.unproven == l.via && (p.More || len(p.Items) > 0) {
		l.shun(env.Now)
	}
	if s.unproven = s.read.via; p.More {
		s.unproven = 0
	}
}

// steerLanes gives busy lanes a relay, and takes it from those that have gone quiet.
func (f *Feed) steerLanes() {
	env := f.calls.env
	allowed := len(env.View.Nodes) >= fewestNodesToRelay && env.OldestRelease() >= cluster.ThirdRelease
	for i := range f.lanes {
		l := &f.lanes[i]
		if l.via != 0 && env.Now-l.heardAt >= silentFor {
			l.shun(env.Now)
		}
		if env.Now < l.judgeAt {
			continue
		}
		switch {
		case !allowed || l.shunning || l.frames < busyFrames/2:
			l.via = 0
		case l.via == 0 && l.frames >= busyFrames:
			l.via = l.lastHome // it has just been heard from
		}
		l.frames, l.shunning, l.judgeAt = 0, false, env.Now+countFor
	}
}
