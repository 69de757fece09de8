package core

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/host"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/shard"
)

const (
	// together is how many messages have their memory prefetched at once.
	together = 64
	// keptBuffer is the largest buffer of a lane's that is used again.
	keptBuffer = 1 << 20
)

// lane is a node's host and seats for some of the shards. No commit spans shards, so lanes need nothing of each other.
//
// A lane belongs to the loop, except while it is away: from the start of a turn on another goroutine, until the loop has taken it back.
// It then touches nothing of the loop's. Its frames, WAL records and notices wait, and are handed over together.
type lane struct {
	core   *Core
	number int

	// These belong to the loop even then.
	mail      mail
	marks     []walMark
	due, pace time.Duration // as of its last turn

	returned atomic.Bool // its turn has ended

	env     *env.Env
	disk    laneDisk
	host    *host.Host
	shards  *shard.Set
	opened  mail // of the turn under way
	notices []notice
	forLoop []byte // messages to this node that are not for this lane alone
	group   [together][]byte
}

// mail is a lane's inputs, which wait for its next turn.
type mail struct {
	calls    []func()
	messages []byte // each behind its sender and its length
	synced   disk.Position
	tick     bool
}

func emptied(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}

func (m *mail) makeCalls() {
	for i := 0; i < len(m.calls); i++ { //nolint:intrange // one may add another
		m.calls[i]()
	}
	clear(m.calls)
	m.calls = m.calls[:0]
}

// enter readies a lane that is not away for an input.
func (l *lane) enter() *lane {
	c := l.core
	l.env.Now, l.env.Clock, l.env.HearsThird, l.env.Beat = c.env.Now, c.env.Clock, c.env.HearsThird, c.env.Beat
	c.active.add(l.number)
	return l
}

// give makes a call into the lane, now or in its next turn.
func (l *lane) give(call func()) {
	if l.core.spread {
		m := l.post()
		m.calls = append(m.calls, call)
	} else {
		l.enter()
		call()
	}
}

// post returns the lane's mail, and has a turn follow.
func (l *lane) post() *mail {
	l.core.active.add(l.number)
	return &l.mail
}

// open takes in some mail.
func (l *lane) open(m *mail) {
	m.makeCalls()
	for r := codec.NewReader(m.messages); r.Len() > 0; {
		var senders [together]cluster.NodeID
		group := l.group[:0]
		for r.Len() > 0 && len(group) < together {
			senders[len(group)] = cluster.NodeID(r.Uint())
			group = append(group, r.Bytes())
		}
		l.prefetch(group)
		for i, message := range group {
			if l.receive(senders[i], message) != nil {
				l.env.Stats.BadMessages++
			}
		}
		l.shards.Settle()
		clear(group)
	}
	if m.synced != 0 {
		l.shards.Synced(m.synced)
	}
	if m.tick {
		l.tick()
	}
	m.messages, m.synced, m.tick = emptied(m.messages), 0, false
}

func (l *lane) prefetch(messages [][]byte) {
	l.shards.Prefetch(messages)
	l.host.Prefetch(messages)
}

func (l *lane) tick() {
	l.shards.Tick()
	l.host.Tick()
}

func (l *lane) start() {
	if l.env.TakeRedirected() {
		l.host.LeadersChanged()
	}
	l.host.Start()
}

func (l *lane) finish() {
	l.host.Flush()
	l.shards.CatchUp()
}

// turn is an iteration of a lane that is away.
func (l *lane) turn() {
	l.open(&l.opened)
	l.shards.ResumeFetched()
	for more := true; more; {
		l.start()
		if more = l.receiveOwn(); !more {
			l.shards.Flush()
			more = l.receiveOwn()
		}
	}
	l.finish()
	l.returned.Store(true)
}

// receiveOwn handles what the lane has sent to itself in a turn, and reports whether there was any.
func (l *lane) receiveOwn() bool {
	self, m := l.env.Self(), &l.opened
	l.env.Out.TakeOwn(func(frame []byte) {
		r := codec.NewReader(frame[1:])
		for peerproto.ReadHeader(&r); r.Len() > 0; {
			message := r.Bytes()
			if lanes, loop := l.core.readers(message); lanes == 1<<l.number && !loop {
				m.messages = codec.Bytes(codec.Uint(m.messages, self), message)
			} else {
				l.forLoop = codec.Bytes(l.forLoop, message)
			}
		}
	})
	more := len(m.messages) > 0
	l.open(m)
	return more
}

func (l *lane) noteTimes() { l.due, l.pace = min(l.host.Due(), l.shards.Due()), l.host.Pace() }
