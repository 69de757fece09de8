package sim

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// senderTick is how often a Sender looks at its stream and sends what waits.
const senderTick = 50 * time.Millisecond

// Sender is a store of events with a name, as a ring with its drainer is. It answers rolls, and moves on from a node that fails.
type Sender struct {
	Name string
	// Bound keeps it at one node, as a ring on that node's machine is.
	Bound *Node
	// Cut has it neither send nor hear, while its node takes its stream for open.
	Cut bool
	// Rolls counts those that it has read.
	Rolls int

	world  *World
	stream *senderStream // or nil
	held   []*heldEvent  // in the order of their emits, until they are answered
	opened []*senderStream
	emits  int
	ended  bool
	// knownAt is when it first reached a node, and endedAt when it died. Both are never before that.
	knownAt, endedAt time.Duration
	// touchedAt is when it was last welcomed, or answered a roll on a stream that was. It is 0 before that, and no later than endedAt.
	touchedAt time.Duration
}

type heldEvent struct {
	event.Event
	number int
	sentOn *senderStream
}

// senderStream is the node's end of a Sender's stream.
type senderStream struct {
	node     *Node
	process  *core.Core
	sender   *Sender
	welcome  bool
	withheld []*heldEvent // those whose acknowledgements wait for that
	spoke    bool
	roll     uint64 // that is unanswered, or 0
	through  int    // the emits that it covers, or -1 until the sender has read it
}

// CallRoll implements request.RollStream.
func (st *senderStream) CallRoll(number uint64) {
	if st.roll == 0 { // it answers the oldest first
		st.roll, st.through = number, -1
	}
}

// Spoke implements request.RollStream.
func (st *senderStream) Spoke() (spoke bool) {
	spoke, st.spoke = st.spoke, false
	return spoke
}

// Welcome implements request.RollStream.
func (st *senderStream) Welcome() {
	s := st.sender
	st.welcome, s.touchedAt = true, min(s.world.Now, s.endedAt)
	for _, e := range st.withheld {
		s.answered(e, st, request.Acked)
	}
}

// say passes a frame to the node's process, if that still runs.
func (st *senderStream) say(frame func(core.Roster)) {
	if st.node.Core == st.process {
		st.node.Do(func(c *core.Core) { frame(c.Roster()) })
	}
}

// NewSender starts one at a node, which may be nil.
func (w *World) NewSender(name string, at *Node) *Sender {
	s := &Sender{Name: name, world: w, knownAt: never, endedAt: never}
	s.open(at)
	w.After(senderTick, s.tick)
	return s
}

// Node returns the one that has its stream, or nil.
func (s *Sender) Node() *Node {
	if s.stream == nil {
		return nil
	}
	return s.stream.node
}

// Emit puts an event in the store.
func (s *Sender) Emit(e event.Event) {
	s.world.emit(e, 0)
	s.held, s.emits = append(s.held, &heldEvent{Event: e, number: s.emits}), s.emits+1
	s.send()
}

// Holds counts the events that have no final answer.
func (s *Sender) Holds() int { return len(s.held) }

// Kill loses the store. The stream breaks, unless the sender is Cut.
func (s *Sender) Kill() {
	if s.ended, s.endedAt = true, min(s.endedAt, s.world.Now); !s.Cut {
		s.Leave()
	}
}

// Finish ends a sender that holds nothing, and has a stream.
func (s *Sender) Finish() {
	s.stream.say(func(r core.Roster) { r.Finished(s.Name) })
	if !strings.HasPrefix(s.Name, "?") { // a connector stores none
		s.storeEnd(s.Node())
	}
	s.Kill()
}

// storeEnd tries one node after another, as a drainer does.
func (s *Sender) storeEnd(n *Node) {
	stored := false
	if n != nil && n.Ready() {
		n.Do(func(c *core.Core) {
			c.Notes().Store(s.Name, []clientproto.Note{{First: clientproto.EndCall, Count: 1}}, func(err error) { stored = err == nil })
		})
	}
	s.world.After(time.Second, func() {
		if !stored {
			next := s.world.AnyReady()
			if next != nil {
				next.Do(func(c *core.Core) { c.Roster().Finished(s.Name) })
			}
			s.storeEnd(next)
		}
	})
}

// Leave ends the stream. A sender that lives opens another.
func (s *Sender) Leave() {
	if st := s.stream; st != nil {
		st.say(func(r core.Roster) { r.Closed(st, false) })
		s.stream = nil
	}
}

// TimeOut ends all streams that it has ever had, as the nodes' kernels do once its machine is gone.
func (s *Sender) TimeOut() {
	for _, st := range s.opened {
		st.say(func(r core.Roster) { r.Closed(st, false) })
	}
}

// Move opens a stream to another node, and leaves the last one silent.
func (s *Sender) Move(to *Node) { s.open(to) }

// open is refused while the rules await confirmation, as by a real node.
func (s *Sender) open(n *Node) {
	if n != nil && n.Ready() && !n.Core.View().AwaitsConfirmation() {
		st := &senderStream{sender: s, node: n, process: n.Core}
		s.stream, s.opened, s.knownAt = st, append(s.opened, st), min(s.knownAt, s.world.Now)
		st.say(func(r core.Roster) { r.Opened(s.Name, st) })
	}
}

func (s *Sender) tick() {
	if s.ended {
		return
	}
	s.world.After(senderTick, s.tick)
	if s.stream != nil && s.stream.node.Core != s.stream.process {
		s.stream = nil
	}
	switch {
	case s.Cut:
	case s.stream != nil:
		s.send()
		s.answerRoll()
	case s.Bound != nil:
		s.open(s.Bound)
	default:
		s.open(s.world.AnyReady())
	}
}

func (s *Sender) send() {
	st := s.stream
	if st == nil || s.Cut || s.ended || st.node.Core != st.process {
		return
	}
	for _, e := range s.held {
		if e.sentOn != st {
			e.sentOn, st.spoke = st, true
			st.node.Submit(e.Event, func(r request.Result) { s.answered(e, st, r) })
		}
	}
}

func (s *Sender) answered(e *heldEvent, on *senderStream, r request.Result) {
	switch {
	case r == request.Acked && !on.welcome:
		on.withheld = append(on.withheld, e)
	case r != request.Retry:
		s.held = slices.DeleteFunc(s.held, func(other *heldEvent) bool { return other == e })
	case e.sentOn == on:
		if e.sentOn = nil; on == s.stream && s.Bound == nil && !s.Cut && !s.ended {
			s.Leave()
		}
	}
}

func (s *Sender) answerRoll() {
	st := s.stream
	if st.roll != 0 && st.through < 0 {
		st.through, s.Rolls = s.emits, s.Rolls+1
	}
	if number := st.roll; number != 0 && (len(s.held) == 0 || s.held[0].number >= st.through) {
		if st.roll, st.spoke = 0, true; st.welcome && !st.node.paused {
			s.touchedAt = s.world.Now
		}
		st.say(func(r core.Roster) { r.Heard(st, number) })
	}
}
