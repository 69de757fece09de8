package archive

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

// patience is how long a node may stay unread before the archive goes on without it. It is still tried after that.
const patience = 30 * time.Second

// node is how far one node's trace log has been read.
type node struct {
	Name   string             `json:"name"`
	Cursor schema.TraceCursor `json:"cursor"`
	// Ended is the incarnation whose last events have been read, if no other has been since.
	Ended     uint64 `json:"ended,omitzero,string"`
	Displaced uint64 `json:"displaced,omitzero,string"` // as in the last roster
	// Born is a time at which it had no events yet, or is zero. Through is how far they are accounted for.
	Born    time.Time `json:"born,omitzero"`
	Through time.Time `json:"through,omitzero"`
	// WaitsSince is the arrival of the oldest event that its log may yet get, or is zero.
	WaitsSince time.Time `json:"waits_since,omitzero"`
	// WorkedAt is the time from which it has been seen not to work, or else that of the last roster.
	WorkedAt time.Time `json:"worked_at"`
	Working  bool      `json:"working,omitzero"`

	asked        bool
	failingSince time.Time
	failure      string
}

// takeRoster brings the nodes up to a roster that was asked for at a time.
func (a *archiver) takeRoster(r *schema.Roster, at time.Time) error {
	s := &a.Resume
	switch {
	case r.Family != a.Family:
		return fmt.Errorf("%s has the archive of another cluster: use another directory", a.dir)
	case r.Cluster != s.Cluster && r.Cluster != r.Family, r.RulesTag != s.RulesTag && r.RulesTag != 0:
		a.lose(events, a.Through, at, restored)
		s.Rules, s.RulesTag, s.Rereads = 0, r.RulesTag, true
	case r.LastNode < s.LastNode: // from a node that is behind
		a.warning.Do(func() {
			a.config.Log.Warn("the cluster knows fewer nodes than before: if its disks were put back, run `rove recover --restored`")
		})
		return nil
	}
	listed, joined := map[cluster.NodeID]bool{}, cluster.NodeID(0)
	for _, member := range r.Nodes {
		if listed[member.ID] = true; member.ID > s.LastNode {
			joined++
		}
		a.takeMember(member, at)
	}
	if s.LastNode+joined < r.LastNode {
		a.lose(events, s.RosterAt, at, "some nodes came and went unread")
	}
	for id, n := range s.Nodes {
		if !listed[id] {
			accounted := n.Ended != 0 || !n.Working && !n.Through.Before(n.WorkedAt)
			if delete(s.Nodes, id); !accounted || at.Sub(n.Through) > a.patience {
				a.lose(events, n.Through, at, "the node "+n.Name+" has gone unread")
			}
		}
	}
	a.takeLogs(r, at)
	a.takeRetentions(r)
	a.Timeouts, s.Cluster, s.LastNode, s.RosterAt = r.Timeouts, r.Cluster, r.LastNode, at
	return nil
}

func (a *archiver) takeMember(member schema.RosterNode, at time.Time) {
	n := a.Resume.Nodes[member.ID]
	if n == nil {
		n = &node{Born: a.Resume.RosterAt, Through: a.Resume.RosterAt, WorkedAt: at}
		a.Resume.Nodes[member.ID] = n
	}
	// A new log looks whole to a cursor that has read nothing, and may have been read since the last roster.
	if member.Displaced != n.Displaced && member.Displaced != n.Ended {
		a.lose(events, later(n.Born, n.Through.Add(-a.patience)), at, "the node "+member.Name+" has had another disk")
	}
	// While no archiver looked, it may have worked again.
	if member.Working || n.Working || at.Sub(a.Resume.RosterAt) > a.patience {
		n.WorkedAt = at
	}
	n.Name, n.Working, n.Displaced = member.Name, member.Working, member.Displaced
	switch {
	case n.Ended == member.Incarnation:
		n.Through, n.WaitsSince, n.failingSince = at, time.Time{}, time.Time{}
		return
	case n.Ended != 0 && n.Ended == member.Displaced && !n.asked: // its last disk was read to the end
		n.Cursor, n.Ended, n.Born = schema.TraceCursor{}, 0, n.Through
	case !n.failingSince.IsZero() && at.Sub(n.failingSince) > a.patience:
		if n.Through.Before(n.WorkedAt) {
			a.lose(events, n.Through, n.WorkedAt, fmt.Sprintf("the node %s could not be read (%s)", n.Name, n.failure))
		}
		n.Through, n.WaitsSince = at, time.Time{}
	}
	a.ask(member.ID, n)
}

// ask reads a node's next page, unless that is under way.
func (a *archiver) ask(id cluster.NodeID, n *node) {
	if n.asked {
		return
	}
	n.asked = true
	call := schema.TraceCall{Reader: a.config.reader, Node: id, Cursor: n.Cursor, Entity: a.Entity, Part: a.Part, Ended: n.Ended}
	name, likely := n.Name, n.Working && n.failingSince.IsZero()
	a.spawn(func() func() error {
		if likely { // the others would keep their turns for seconds, with nothing to hold
			select {
			case a.turns <- struct{}{}:
			case <-a.ctx.Done():
				return a.ctx.Err
			}
		}
		sent := time.Now()
		answer, err := a.cluster.TracePage(a.ctx, call)
		p := decodePage(&answer, name, sent, time.Now())
		return func() error {
			if n.asked = false; likely {
				<-a.turns
			}
			if err != nil {
				return a.failed("cluster not reached", err)
			}
			return a.takePage(id, n, p)
		}
	})
}

// page is a node's answer, with its times by the archiver's clock.
type page struct {
	*schema.TracePage
	skew    time.Duration
	entries []entry
}

type entry struct {
	arrival
	id      identity
	encoded []byte
}

func (p *page) time(unixNano int64) time.Time { return time.Unix(0, unixNano).Add(-p.skew).UTC() }

// decodePage moves the times only as far as the call proves the node's clock to be off.
func decodePage(answer *schema.TracePage, node string, sent, received time.Time) *page {
	theirs := time.Unix(0, answer.UnixNano)
	p := &page{TracePage: answer, skew: max(theirs.Sub(received), 0) + min(theirs.Sub(sent), 0)}
	var ids []event.ID
	var name []byte
	for all := codec.NewReader(p.Events); all.Len() > 0; {
		r := codec.NewReader(all.Bytes())
		unixNano := int64(r.Fixed64())
		e := entry{arrival: arrival{node: node, at: p.time(unixNano)}, encoded: r.Rest()}
		ids = e.decode(&r, ids)
		e.dateByFold()
		switch {
		case e.Entity == event.NotesEntity:
			continue
		case r.Err() != nil || e.Type != event.AnswerType && e.Seal() != nil:
			p.Lose(unixNano, unixNano)
			continue
		}
		name = nameOf(codec.Fixed64(codec.Bool(append(name[:0], 0), e.Dropped), e.Digest), &e.Event)
		if e.stamp.Unanswered {
			name = append(name, 0)
		}
		binary.LittleEndian.PutUint64(e.id[:8], xxhash.Sum64(name))
		name[0] = 1
		binary.LittleEndian.PutUint32(e.id[8:], uint32(xxhash.Sum64(name)))
		p.entries = append(p.entries, e)
	}
	return p
}

func (a *archiver) takePage(id cluster.NodeID, n *node, p *page) error {
	if p.Failure != "" {
		if n.failingSince.IsZero() {
			n.failingSince, n.failure = time.Now(), p.Failure
		}
		return nil
	}
	if p.LostTo != 0 {
		from := n.Born
		if p.LostFrom != 0 {
			from = p.time(p.LostFrom)
		}
		a.lose(events, from, p.time(p.LostTo), "the node "+n.Name+" crashed, or its trace log no longer had them")
	}
	a.noteClock(p.time(p.UnixNano), p.Clock)
	for _, span := range p.Punctual {
		a.notePunctual(wallSpan{p.time(span[0]).Truncate(time.Millisecond), p.time(span[1]).Truncate(time.Millisecond)})
	}
	if n.WaitsSince = (time.Time{}); p.WaitsSince != 0 {
		n.WaitsSince = p.time(p.WaitsSince)
	}
	for i := range p.entries {
		if err := a.takeEntry(&p.entries[i]); err != nil {
			return err
		}
	}
	// A node that is stopping waits to hear that its end has been read.
	again := p.More || p.Ended != 0 && p.Ended != n.Ended
	n.Cursor, n.Ended, n.failingSince = p.Cursor, p.Ended, time.Time{}
	if n.Through = later(n.Through, p.time(min(p.Cursor[0].UnixNano, p.Cursor[1].UnixNano))); again {
		a.ask(id, n)
	}
	return nil
}

// takeEntry keeps an event once. The logs are read in any order, so a repeat may have been taken for the first arrival, whose time and number a backtest needs.
// It also needs a later try with an earlier stamp, since an answer counts from the earliest.
func (a *archiver) takeEntry(e *entry) error {
	if e.Type == event.AnswerType {
		return a.writeEvent(a.halves.join(&e.arrival, e.encoded))
	}
	switch isNew, isEarlier := a.seen.add(e.id, ticks{tickOf(e.at.UnixMilli()), tickOf(e.emitted())}, a.repeatsWithin(e.Entity)); {
	case e.stamp.Unanswered && (isNew || isEarlier):
		return a.writeArrival(repeats, &e.arrival)
	case isNew && e.HasReferences():
		return a.writeEvent(a.halves.join(&e.arrival, e.encoded))
	case isNew:
		return a.writeEvent(&e.arrival)
	case (isEarlier || e.stamp.Number != 0) && !e.HasReferences(): // their answer dates the others
		return a.writeArrival(repeats, &e.arrival)
	}
	return nil
}

func (a *archiver) writeEvent(e *arrival) error { return a.writeArrival(events, e) }

func (a *archiver) writeArrival(s stream, e *arrival) error {
	if e == nil {
		return nil
	}
	if a.Earliest.IsZero() || e.at.Before(a.Earliest) {
		a.Earliest = e.at
	}
	e.Hint = 0
	if !e.stamp.Doubtful {
		a.noteClock(e.at, e.stamp.ClockReading)
	}
	a.Latest, a.line = later(a.Latest, e.at), appendLine(a.line[:0], e)
	return a.write(s, a.line)
}
