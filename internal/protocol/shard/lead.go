package shard

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Cluster time goes back if shards have worked on while the voters were down, and the voters start again without them.
// At the end of that outage, each timeout has what it had left when its shard last served. A node's own clock is no proof of that, since
// the node may have outlived its fellows. So a home that hears no leader logs the times at which it could still commit.

const (
	// maxRecordLead is how far a record's time may be ahead of cluster time. It is more than a power cut takes back from a busy cluster.
	maxRecordLead = time.Second
	// serviceEvery is the time between the entries that show a shard to serve.
	serviceEvery = 500 * time.Millisecond
)

// service is a time at which a shard has served, by the clock of a term.
type service struct {
	at     time.Duration
	term   uint64
	resets uint64 // of the shard. Terms and times don't compare across one.
}

// serviceProbe is the entry whose prompt commit proves a service.
type serviceProbe struct {
	service
	index uint64 // 0 until the first is proposed
}

// shardLead says that the deadlines which were set up to a term are by a time that was so far ahead.
type shardLead struct {
	by    time.Duration
	term  uint64
	fresh bool // cluster time has not passed it yet
}

// logService proposes an entry now and then while no leader is heard. Each holds the service that the one before has proved.
func (h *home) logService() {
	p, clock := &h.serviceProbe, h.env.Clock
	now := service{h.env.Now - clock.Lead, clock.CheckedTerm, h.placement.Resets}
	switch age := now.at - p.at; {
	case clock.Led:
		*p = serviceProbe{}
	case p.at == 0: // an election may end first
		p.service = now
	case age < serviceEvery || h.replica.Applied() < p.index || h.full():
	case p.index == 0 || age > 2*serviceEvery:
		h.propose(&replica.Entry{Op: replica.Barrier})
		*p = serviceProbe{now, h.replica.End()}
	default:
		h.editCatalog(replica.Edits{}.Set(serviceKey, codec.Uint(codec.Uint(peerproto.AppendTime(nil, p.at), p.term), p.resets)))
		*p = serviceProbe{now, h.replica.End()}
	}
}

// isCutOff reports whether the home hears no leader, and its last probe is overdue. Others may be going on without it, under newer rules.
func (h *home) isCutOff() bool {
	p := &h.serviceProbe
	return h.replica.Applied() < p.index && h.env.Now-h.env.Clock.Lead-p.at > 2*serviceEvery
}

// watchLeaders has the backups replace silent homes, while no control group does. Deadlines would otherwise wait for a home that is
// dead, and one that was suspended would go on by a clock that has stood still.
func (s *Set) watchLeaders() {
	const everyTicks = 10
	if s.env.Clock.Led || s.ticks%everyTicks != 0 {
		return
	}
	s.logs.KeepLeads() // only a leader would tell the home the time
	for _, st := range s.seats {
		if st != nil && st.placement != nil {
			st.log.Appeal()
		}
	}
}

// findLead compares the shard's last logged service with the time of a later term.
func (h *home) findLead() shardLead {
	in := codec.NewReader(h.replica.CatalogRecord(serviceKey))
	last := service{peerproto.ReadTime(&in), in.Uint(), in.Uint()}
	if last.term >= min(h.env.Clock.CheckedTerm, h.env.Clock.ViewTerm) || last.resets != h.placement.Resets {
		return shardLead{}
	}
	return shardLead{h.set.leadOf(last.at, last.term), last.term, last.at > h.env.Now+maxRecordLead}
}

// leadOf returns how far a time by the clock of a term is ahead, beyond what any power cut takes back.
// The present shows that for a clock that has leapt, or for an outage that an earlier release has not noted.
func (s *Set) leadOf(at time.Duration, term uint64) (by time.Duration) {
	if lead := s.env.View.Outages.Lead(at, term); lead > limits.SaveClock {
		by = lead
	}
	if lead := at - s.env.Now; lead > maxRecordLead {
		by = max(by, lead)
	}
	return by
}

// leadOf returns how far a monitor's deadlines must move back, since they are by a time that the cluster has gone back from.
func (st *seat) leadOf(header *replica.Header) (by time.Duration) {
	if header.Deadline == 0 {
		return 0
	}
	by = st.set.leadOf(header.Touched, header.Term)
	if lead := st.timers.lead; header.Term <= lead.term {
		by = max(by, lead.by)
	}
	return by
}
