package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// maxAskers leaves room for a few nodes that only take themselves for voters.
const maxAskers = 2 * maxVoters

// rejoin is a restarted voter's comparison of disks. Its own may be old or
// empty, so it neither votes nor counts until it has the newest log that the voters have.
type rejoin struct {
	id       uint64
	disks    map[string]answeredDisk // by name
	askers   []string                // the addresses of others that compare, which the state lacks if they have moved
	askTimer timer
	began    time.Duration
	rounds   int
	heard    map[string]time.Duration // when each address last answered
	likely   time.Duration            // since when enough disks have been at hand, or 0
	awaited  []string                 // the names of the voters that have not answered, while the others do not suffice
	// states are those along the newest log, which ends at weighed.
	states  []*state.State
	weighed consensus.Mark
}

type answeredDisk struct {
	consensus.Disk
	index uint64 // of the state that the log follows
	at    time.Duration
	logID uint64 // the Raft id under which the log was written
	// These are set for a founder.
	node     cluster.Node
	pledge   uint64
	prepared prepared
}

func (c *Control) ownDisk() consensus.Disk {
	v := &c.voter
	return consensus.Disk{Log: c.ownLog(), Lineage: c.lineage, Live: v.group != nil, Led: c.led(), Leads: c.leader != nil}
}

// meet adds to the addresses that a comparison asks, if one is under way.
func (j *rejoin) meet(addrs ...string) {
	for _, addr := range addrs {
		if j != nil && !slices.Contains(j.askers, addr) {
			j.askers = append(j.askers, addr)
		}
	}
}

func (c *Control) onCompare(m *message, q diskQuestion) error {
	c.voter.rejoin.meet(m.From)
	askers := append(slices.DeleteFunc(c.voter.askers, func(addr string) bool { return addr == m.From }), m.From)
	c.voter.askers = askers[max(0, len(askers)-maxAskers):]
	if c.state.Index == 0 {
		return nil
	}
	d := c.ownDisk()
	a := diskAnswer{
		Asker: q.Asker, Voter: c.appointment().ID, LogID: c.voter.logID, Live: d.Live, Led: d.Led, Leads: d.Leads,
		Log: d.Log.Stored(), Name: c.cfg.Name, Lineage: c.lineage, Askers: c.voter.askers,
	}
	if q.Founds != 0 {
		c.considerPledge(q.Founds)
		a.Node, a.Pledge, a.Visitors, a.Prepared = c.node(), c.savedPledge(), c.founding.visitors, c.prepared
	}
	c.send(kindDisk, a, m.From)
	return nil
}

func (c *Control) onDisk(m *message, a diskAnswer) error {
	log, err := a.Log.Log()
	if err != nil || a.Asker != c.incarnation {
		return err
	}
	d := answeredDisk{consensus.Disk{Live: a.Live, Led: a.Led, Leads: a.Leads, Log: log, Lineage: a.Lineage}, m.Index, c.now, a.LogID, a.Node, a.Pledge, a.Prepared}
	if r := c.recovery; r != nil {
		r.note(m.From, d, a.Visitors)
	}
	if j := c.voter.rejoin; j != nil {
		j.disks[a.Name], j.heard[m.From] = d, c.now
		c.noteVoterAddr(a.Voter, m.From)
		j.meet(a.Askers...)
	}
	return nil
}

func (c *Control) settleRejoin(id uint64) {
	j := c.voter.rejoin
	if j == nil || j.id != id {
		j = &rejoin{id: id, disks: map[string]answeredDisk{}, began: c.now, heard: map[string]time.Duration{}}
		c.voter.rejoin = j
	}
	if j.askTimer.due(c.now, beat) {
		addrs := slices.Concat(c.voterAddrs(), c.cfg.Seeds, j.askers)
		for _, s := range j.states {
			for _, v := range s.Voters {
				addrs = append(addrs, s.Node(v.Node).Addr)
			}
		}
		addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
		c.findCouriers(j, addrs)
		c.send(kindCompare, diskQuestion{Asker: c.incarnation}, addrs...)
	}
	j.disks[c.cfg.Name] = answeredDisk{Disk: c.ownDisk(), index: c.state.Index, at: c.now, logID: c.voter.logID}
	var disks []consensus.Disk
	for _, name := range slices.Sorted(maps.Keys(j.disks)) {
		d := j.disks[name]
		if d.index > c.state.Index {
			return // that state is being fetched
		}
		disks = append(disks, d.Disk)
	}
	log := consensus.Newest(id, c.state.Mark, disks)
	switch certainty := c.weighDisks(j, log); {
	case certainty == consensus.Unknown, j.leaderIsSilent(c.now), c.missedUpgrade():
		j.likely = 0
		return
	case certainty == consensus.Likely:
		j.likely = cmp.Or(j.likely, c.now)
		if c.now-j.likely < compareGrace {
			return
		}
		log.Term = consensus.NextEra(log.Term)
	}
	c.log.Info("voting again after comparing disks", "answered", len(disks), "voters", len(c.state.Voters))
	c.startVoting(id, log)
}

// findCouriers has the addresses that don't answer asked through those that do, each in its turn. There may be no leader, so nobody would offer that.
func (c *Control) findCouriers(j *rejoin, addrs []string) {
	var answering, silent []string
	for _, addr := range addrs {
		switch at, answered := j.heard[addr]; {
		case addr == c.cfg.Addr:
		case c.now-max(at, j.began) >= errandAfter:
			silent = append(silent, addr)
		case answered:
			answering = append(answering, addr)
		}
	}
	if j.rounds++; len(answering) > 0 {
		for _, addr := range silent {
			c.useCourier(addr, answering[j.rounds%len(answering)])
		}
	}
}

func (c *Control) weighDisks(j *rejoin, log consensus.Log) (certainty consensus.Certainty) {
	if j.weighed != log.Last() || j.states == nil || j.states[0] != c.state {
		j.weighed, j.states = log.Last(), roster.StatesAlong(c.state, log)
	}
	certainty, j.awaited = roster.Weigh(j.states, func(name string) (consensus.Disk, uint64, bool) {
		d, answered := j.disks[name]
		d.Live = d.Live || name == c.cfg.Name && c.hasWholeDisk()
		return d.Disk, d.logID, answered
	})
	return certainty
}

// leaderIsSilent reports whether voters hear a leader that has not answered. It may still count on what the earlier process acknowledged.
func (j *rejoin) leaderIsSilent(now time.Duration) bool {
	led := false
	for _, d := range j.disks {
		if d.Leads {
			return false
		}
		led = led || d.Live && d.Led && now-d.at < silence
	}
	return led
}

func (j *rejoin) why() string {
	return fmt.Sprintf("the control group waits for %s: the voters that restarted may have old disks, and so may lack its latest changes. "+
		"If the missing machines are lost for good, run `rove recover` against one surviving node", strings.Join(j.awaited, ", "))
}
