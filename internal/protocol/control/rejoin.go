package control

import (
	"time"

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
	c.send(kindCompare, diskQuestion{c.incarnation}, addrs...)
}

func (c *Control) onCompare(m *message, q diskQuestion) error {
	if c.state.Index > 0 {
		d := c.ownDisk()
		c.send(kindDisk, diskAnswer{q.Asker, c.appointment().ID, d.Kept, d.Live, d.Led, d.Leads, d.Log.Stored()}, m.From)
	}
	return nil
}

func (c *Control) onDisk(m *message, a diskAnswer) error {
	log, err := a.Log.Log()
	if err != nil || a.Asker != c.incarnation {
		return err
	}
	d := answeredDisk{consensus.Disk{Kept: a.Kept, Live: a.Live, Led: a.Led, Leads: a.Leads, Log: log}, m.Index}
	if c.recovery != nil {
		c.recovery.disks[m.From] = d
	}
	if j := c.voter.rejoin; j != nil && a.Voter != 0 {
		j.disks[a.Voter] = d
		c.noteVoterAddr(a.Voter, m.From)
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
