package query

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// lanes is how many groups a feed makes of the homes. Each can have a relay.
	lanes = 8
	// In a smaller cluster, pages ride in frames that are sent anyway.
	fewestNodesToRelay = 32
	// A lane gets a relay once it has brought busyFrames within countFor, and keeps it down to half of that.
	busyFrames = 150
	countFor   = 300 * time.Millisecond
	// A relay that brings nothing for silentFor may have failed.
	silentFor = 80 * time.Millisecond
)

// lane is a group of homes, as one feed hears them. In a large cluster each has too few verdicts
// to batch them, and together they would swamp the reader's node with frames. So a busy lane's
// homes send through one of their number.
type lane struct {
	via     cluster.NodeID // the relay, or 0
	spare   cluster.NodeID // the last other home to be heard from since it was chosen, or 0
	frames  int            // that the pushed pages would take without a relay, roughly
	heardAt time.Duration  // 0 until a home has answered for this relay
	judgeAt time.Duration
}

// changeRelay does not go direct while there is a spare. The relay may only seem to fail
// because this node is short of time, and direct pages would keep it so.
func (l *lane) changeRelay() { l.via, l.spare, l.heardAt = l.spare, 0, 0 }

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
	if l := f.laneOf(home); home != env.Self() && home != l.via {
		if l.heardAt != 0 {
			l.heardAt = env.Now
		}
		if home != l.spare {
			l.spare = home
			l.frames++
		}
	}
}

// noteAnswer leaves a relay that a home seems unable to reach: the home has verdicts, and pushed none since its last answer.
func (f *Feed) noteAnswer(s *feedShard, p *peerproto.Page) {
	env := f.calls.env
	home, _ := env.Route(p.Shard)
	switch l := f.laneOf(home); {
	case l.via == 0 || home == env.Self():
	case s.unproven == l.via && (p.More || len(p.Items) > 0):
		l.changeRelay()
	case s.read.via == l.via && l.heardAt == 0:
		l.heardAt = env.Now
	}
	if s.unproven = s.read.via; p.More {
		s.unproven = 0
	}
}

// steerLanes gives busy lanes a relay, and takes it from those that have gone quiet.
func (f *Feed) steerLanes() {
	env := f.calls.env
	allowed := len(env.View.Nodes) >= fewestNodesToRelay
	for i := range f.lanes {
		l := &f.lanes[i]
		switch {
		case l.via == 0 && allowed && l.frames >= busyFrames, l.heardAt != 0 && env.Now-l.heardAt >= silentFor:
			l.changeRelay()
			l.frames, l.judgeAt = 0, env.Now+countFor
		case env.Now >= l.judgeAt:
			if !allowed || l.frames < busyFrames/2 && l.heardAt != 0 {
				l.via, l.heardAt = 0, 0
			}
			l.frames, l.judgeAt = 0, env.Now+countFor
		}
	}
}
