package control

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/control/consensus"
)

// rejoin is a restarted voter's comparison of disks. Its own may be old or
// empty, so it neither votes nor counts until it has the newest log that the voters have.
type rejoin struct {
	id       uint64
	disks    map[uint64]answeredDisk // by Raft id
	askTimer timer
	likely   time.Duration // since when enough disks have been at hand, or 0
}

type answeredDisk struct {
	consensus.Disk
	index uint64 // of the state that the log follows
}

func (c *Control) ownDisk() consensus.Disk {
	v := &c.voter
	return consensus.Disk{Log: c.ownLog(), Kept: v.logID == c.appointment().ID, Live: v.group != nil, Led: c.led(), Leads: c.leader != nil}
}

func (c *Control) askDisks(addrs ...string) {
	c.send(codec.Fixed64(c.begin(kindCompare), c.incarnation), addrs...)
}

func (c *Control) onCompare(m *message) error {
	asker, d := m.body.Fixed64(), c.ownDisk()
	if m.body.Err() != nil || c.state.Index == 0 {
		return m.body.Err()
	}
	b := codec.Uint(codec.Fixed64(c.begin(kindDisk), asker), c.appointment().ID)
	for _, flag := range [...]bool{d.Kept, d.Live, d.Led, d.Leads} {
		b = codec.Bool(b, flag)
	}
	c.send(d.Log.Append(b), m.from)
	return nil
}

func (c *Control) onDisk(m *message) error {
	r := &m.body
	asker, id := r.Fixed64(), r.Uint()
	d := answeredDisk{consensus.Disk{Kept: r.Bool(), Live: r.Bool(), Led: r.Bool(), Leads: r.Bool(), Log: consensus.ReadLog(r)}, m.index}
	if r.Err() != nil || asker != c.incarnation {
		return r.Err()
	}
	if c.recovery != nil {
		c.recovery.disks[m.from] = d
	}
	if j := c.voter.rejoin; j != nil && id != 0 {
		j.disks[id] = d
		c.noteVoterAddr(id, m.from)
	}
	return nil
}

func (c *Control) settleRejoin(id uint64) {
	j := c.voter.rejoin
	if j == nil || j.id != id {
		j = &rejoin{id: id, disks: map[uint64]answeredDisk{}}
		c.voter.rejoin = j
	}
	if j.askTimer.due(c.now, beat) {
		c.askDisks(append(c.voterAddrs(), c.cfg.Seeds...)...)
	}
	disks := []consensus.Disk{c.ownDisk()}
	for _, v := range c.state.Voters {
		if d, answered := j.disks[v.ID]; answered && v.ID != id {
			if d.index > c.state.Index {
				return // that state is being fetched
			}
			disks = append(disks, d.Disk)
		}
	}
	if c.state.Index == foundingIndex && len(disks) == len(c.state.Voters) {
		for i := range disks {
			disks[i].Kept = true // no voter knows of a commit, so an empty disk has lost nothing
		}
	}
	log, certainty := consensus.Compare(id, len(c.state.Voters), c.state.Mark, disks)
	switch {
	case certainty == consensus.Unknown:
		j.likely = 0
	case certainty == consensus.Likely && j.likely == 0:
		j.likely = c.now
	case certainty == consensus.Sure || c.now-j.likely >= compareGrace:
		c.log.Info("voting again after comparing disks", "answered", len(disks), "voters", len(c.state.Voters))
		c.startVoting(id, log)
	}
}
