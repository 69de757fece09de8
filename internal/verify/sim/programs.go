package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Random programs call each other, stream responses and use a queue, as docs/reference/formats.md tells a client to.
// Each event has a bit of its own, and the bits of its true past. So the monitors themselves show what order they recorded.

// OrderRules has a violation for an edge that was invented, and for one that was lost from an event that is not unsure.
const OrderRules = `entity: job
rules:
  - {name: invented, when: e as t, forbid: e as x, where: 'int(t.past / x.bit) % 2 == 0', unordered: ignore}
  - {name: exact, when: e as t, assert: 'sum("e", attrs.bit) == t.past + t.bit', unordered: ignore}
`

const maxProgramKeys = 60

// knowledge has, for each key, the bits of the events that have truly come before.
type knowledge [maxProgramKeys]uint64

func (k *knowledge) add(other knowledge) {
	for i := range k {
		k[i] |= other[i]
	}
}

type emission struct {
	event.ID
	past   uint64
	sender *Sender // or nil
}

// isLost reports whether a killed sender still held it.
func (e emission) isLost(key string) bool {
	return e.sender.ended && slices.ContainsFunc(e.sender.held, func(h *heldEvent) bool { return h.Key == key && h.ID == e.ID })
}

type process struct {
	*Writer
	seqs [maxProgramKeys]uint64
	last knowledge // of its latest event on each key
	open int       // flows
	// cutUntil is when its machine can reach the cluster again.
	cutUntil time.Duration
	sender   *Sender // or nil if it posts
}

type flow struct {
	process *process
	token   causal.Token
	knows   knowledge
	out     *body // its response, or nil
	in      []*body
}

// message is a header, a byte, the end of a body, or what waits in the queue.
type message struct {
	token *causal.Token
	knows knowledge
	end   bool
}

type body struct {
	call            *Call // once the header has left
	header, written causal.Token
	sent, got       uint64
	wire            []message
	live            bool // its reader has had the header
}

// Programs is the processes of one run.
type Programs struct {
	world *World
	// unruly programs also emit mid-stream and after their last write, close bodies early, and are killed.
	unruly bool
	// lossy programs also lose headers, get a proxy's 502 for an answer, and are cut off. Their keys are many and short, so that some doubt settles.
	lossy bool
	// senders has those that live, if the programs have any. No roll call reaches a program that posts, so its late event can only mark its key.
	hasSenders bool
	senders    []*Sender
	// lost has the keys of which a killed sender held an event.
	lost      map[string]bool
	processes int
	flows     []*flow
	queue     []message
	emitted   map[string][]emission // by key, in the order of their bits
	unacked   int
	settled   int
}

// RunPrograms runs random programs through a storm, and checks the order that was recorded.
func RunPrograms(seed uint64, log io.Writer) error {
	return (&Programs{unruly: seed%2 == 0}).run(seed, log)
}

// RunLossyPrograms does so with programs that lose tokens, and returns how many verdicts have settled.
func RunLossyPrograms(seed uint64, log io.Writer) (settled int, err error) {
	p := &Programs{unruly: seed%2 == 0, lossy: true, hasSenders: seed%3 != 0, lost: map[string]bool{}}
	err = p.run(seed, log)
	return p.settled, err
}

func (p *Programs) run(seed uint64, log io.Writer) error {
	r := rand.New(rand.NewPCG(seed, 2))
	w := New(Options{Seed: seed, Nodes: pick(r, 3, 4, 5), Shards: pick(r, 1, 4, 12), Log: log, Timeouts: Timeouts})
	w.Deferrable, w.LateIterations = pick(r, 0, 0.9), pick(r, 0, 0.5)
	rules := OrderRules
	if !p.lossy {
		rules += "settle: never\n"
	}
	if err := w.Found(rules); err != nil {
		return err
	}
	w.WatchDisks()
	p.world, p.emitted = w, map[string][]emission{}
	p.start(nil)
	for range 900 {
		w.After(w.Between(0, faultSpan), p.step)
	}
	(&storm{world: w}).blow()
	holds := func(s *Sender) bool { return s.Holds() > 0 }
	if !w.RunUntil(2*time.Minute, func() bool { return p.unacked == 0 && !slices.ContainsFunc(p.senders, holds) && w.Healthy() }) {
		w.Failf("%d events are unanswered: %s", p.unacked, w.describe())
	}
	if w.Run(w.Pending); p.lossy { // a doubt begins only when the wait for a note has ended
		w.Run(w.Pending)
	}
	p.check()
	return w.Err()
}

func (p *Programs) check() {
	w := p.world
	all, err := w.ReadAll()
	if err != nil {
		w.Failf("reading the verdicts: %v", err)
	}
	judged, marked := map[string]int{}, map[string]bool{}
	for _, v := range all {
		if isMark(v) {
			marked[v.Key] = true
		} else {
			judged[v.Key]++
		}
		if v.Settled {
			p.settled++
		}
	}
	for _, v := range all {
		mayBeWrong := p.lossy && !p.hasSenders && marked[v.Key] || p.hasSenders && p.lacksOnlyUnknown(v, marked[v.Key])
		mayDoubt := p.lossy && (!isMark(v) || v.Reason == verdict.Unsure || p.lost[v.Key]) || p.unruly && !isMark(v)
		if v.Entity == event.ProcessEntity {
			mayDoubt = p.hasSenders && !slices.ContainsFunc(p.senders, func(living *Sender) bool { return living.Name == v.Key })
		}
		if v.Outcome == verdict.Violated && !mayBeWrong || v.Outcome == verdict.Inconclusive && !mayDoubt {
			w.Failf("wrong verdict, or doubt without a cause: %+v", v)
		}
	}
	for k := range maxProgramKeys {
		key := fmt.Sprint("k", k)
		if n := len(p.emitted[key]); judged[key] != 2*n && !p.lost[key] {
			w.Failf("%s has %d verdicts, and not %d", key, judged[key], 2*n)
		}
	}
}

// lacksOnlyUnknown reports whether a total settled without an event whose sender no node had yet heard of, and without none that a known sender lost.
// If such an event came after all, it must have marked the key. See journal/bugs/a-sender-that-no-node-had-heard-of.md.
func (p *Programs) lacksOnlyUnknown(v verdict.Verdict, marked bool) (lacks bool) {
	if !v.Settled || v.Rule != "exact" {
		return false
	}
	all := p.emitted[v.Key]
	past := all[slices.IndexFunc(all, func(e emission) bool { return e.ID == v.Trigger })].past
	for i, e := range all {
		switch {
		case past>>i&1 == 0:
		case e.sender.knownAt.Milliseconds() > v.UnixMilli:
			lacks = lacks || marked || e.isLost(v.Key)
		case e.isLost(v.Key):
			return false
		}
	}
	return lacks
}

// start adds a flow, in a new process or beside another.
func (p *Programs) start(beside *flow) *flow {
	w, f := p.world, &flow{}
	if beside != nil {
		f.process = beside.process
	} else {
		p.processes++
		f.process = &process{Writer: w.NewWriter(fmt.Sprint("p", p.processes), w.AnyReady())}
		f.process.Forgets = pick(w.clients.Rand, 0, 0.5, 1)
		if p.hasSenders {
			f.process.sender = w.NewSender(f.process.Name, w.AnyReady())
			p.senders = append(p.senders, f.process.sender)
		}
	}
	f.process.open++
	p.flows = append(p.flows, f)
	return f
}

func (p *Programs) step() {
	w, f := p.world, pick(p.world.clients.Rand, p.flows...)
	action := pick(w.clients.Rand, "emit", "emit", "call", "write", "end", "read", "read", "read", "publish", "consume", "spill", "move", "misbehave")
	if !p.unruly && len(f.in) > 0 && action != "move" {
		action = "read"
	}
	switch {
	case action == "emit":
		p.emit(f)
	case action == "call" && len(p.flows) < 6:
		callee := p.start(pick(w.clients.Rand, nil, pick(w.clients.Rand, p.flows...)))
		callee.token, callee.knows, callee.out = f.view(), f.knows, &body{}
		f.in = append(f.in, callee.out)
		if p.lossy && w.clients.chance(0.1) { // only the baggage gets through
			callee.token = causal.Token{Lossy: true}
		}
	case action == "write" && f.out != nil:
		f.write()
	case action == "end" && f.out != nil:
		p.end(f)
	case action == "read" && len(f.in) > 0:
		f.read(pick(w.clients.Rand, f.in...))
	case action == "publish":
		p.queue = append(p.queue, message{token: new(f.view()), knows: f.knows})
	case action == "consume" && len(p.queue) > 0:
		f.hear(pick(w.clients.Rand, p.queue...))
	case action == "spill" && w.clients.chance(0.5):
		f.token = f.process.Spill(f.token)
	case action == "spill":
		f.token = causal.Join(f.token.WithoutRefs(), f.process.Spill(causal.Refer(f.token.Refs...)))
	case action == "move" && w.clients.chance(0.2):
		f.process.MoveTo(w.AnyReady())
	case action == "misbehave" && p.lossy && w.clients.chance(0.1):
		p.cutOff(f.process, w.clients.between(0, 20*time.Second))
	case action == "misbehave" && p.unruly && w.clients.chance(0.03) && f.process != p.flows[0].process:
		p.kill(f.process)
	case action == "misbehave" && p.unruly && w.clients.chance(0.2) && len(f.in) > 0:
		f.leave(f.in[0], event.Unread)
	}
}

func (p *Programs) cutOff(machine *process, span time.Duration) {
	w := p.world
	machine.cutUntil = max(machine.cutUntil, w.Now+span)
	if s := machine.sender; s != nil {
		s.Cut = true
		w.After(span, func() { s.Cut = w.Now < machine.cutUntil })
	}
}

func (p *Programs) kill(victim *process) {
	victim.Kill()
	p.flows = slices.DeleteFunc(p.flows, func(f *flow) bool { return f.process == victim })
	if s := victim.sender; s != nil {
		s.Kill()
		p.senders = slices.DeleteFunc(p.senders, func(other *Sender) bool { return other == s })
		for _, e := range s.held {
			p.lost[e.Key] = true
		}
	}
}

// view returns the flow's token, with the references of the bodies that it can still read.
func (f *flow) view() causal.Token {
	for _, b := range f.in {
		if b.live {
			f.token = causal.Join(f.token, b.call.Token(event.Unread))
		}
	}
	return f.token
}

func (p *Programs) emit(f *flow) {
	keys, eventsOfKey := 6, 30
	if p.lossy {
		keys, eventsOfKey = maxProgramKeys, 3
	}
	k := p.world.clients.IntN(keys)
	key := fmt.Sprint("k", k)
	if len(p.emitted[key]) == eventsOfKey {
		return
	}
	bit, past := uint64(1)<<len(p.emitted[key]), f.knows[k]|f.process.last[k]
	f.process.seqs[k]++
	e := event.Event{
		Entity: Entity, Key: key, Type: "e", ID: event.ID{Source: f.process.Name, Seq: f.process.seqs[k]},
		After: slices.Clone(f.view().Clock(Entity, key).Latest), Attrs: fmt.Appendf(nil, `{"bit":%d,"past":%d}`, bit, past),
	}
	f.token, f.knows[k], f.process.last[k] = f.token.With(Entity, key, e.ID, 0), past|bit, past|bit
	p.emitted[key] = append(p.emitted[key], emission{e.ID, past, f.process.sender})
	if s := f.process.sender; s != nil {
		s.Emit(e)
		return
	}
	p.unacked++
	if cut := f.process.cutUntil - p.world.Now; cut > 0 {
		p.world.After(cut, func() { p.send(e) })
	} else {
		p.send(e)
	}
}

func (p *Programs) send(e event.Event) {
	p.world.Send(p.world.AnyReady(), e, func(r request.Result) {
		if p.unacked--; r != request.Acked {
			p.world.Failf("%s %v was refused", e.Key, e.ID)
		}
	})
	if p.world.clients.chance(0.1) { // a repeat may get another answer
		p.world.After(p.world.clients.between(0, time.Second), func() { p.world.Send(p.world.AnyReady(), e, func(request.Result) {}) })
	}
}

func (f *flow) write() {
	b := f.out
	if b.call == nil {
		b.header, b.call = f.view(), f.process.Open(f.note)
		b.wire = append(b.wire, message{token: new(causal.Join(b.header, b.call.Token(event.Unread))), knows: f.knows})
	}
	b.sent++
	b.written, b.wire = f.view(), append(b.wire, message{knows: f.knows})
}

func (f *flow) note() (parts []clientproto.Part) {
	b := f.out
	for _, p := range []clientproto.Part{{Mark: event.Counted(b.sent), Token: b.written.Since(b.header).String()}, {Token: f.view().Since(b.written).String()}} {
		if p.Token != "" {
			parts = append(parts, p)
		}
	}
	return parts
}

func (p *Programs) end(f *flow) {
	if b := f.out; b.call == nil && p.lossy && p.world.clients.chance(0.2) { // a proxy answers in its place
		lost := causal.Token{Lossy: true, Refs: []event.ID{event.CauseOf("program -> proxy:80")}}
		b.wire = append(b.wire, message{token: &lost, knows: f.knows, end: true})
	} else if b.call == nil { // a small response, whose header has it all
		b.wire = append(b.wire, message{token: new(f.view()), knows: f.knows, end: true})
	} else {
		if !p.unruly {
			f.write()
		}
		b.wire = append(b.wire, message{knows: f.knows, end: true})
		f.process.End(b.call)
	}
	p.flows = slices.DeleteFunc(p.flows, func(other *flow) bool { return other == f })
	if f.process.open--; f.process.open == 0 {
		f.process.Exit()
	}
}

func (f *flow) hear(m message) {
	f.knows.add(m.knows)
	if m.token != nil {
		f.token = causal.Join(f.token, *m.token)
	}
}

func (f *flow) read(b *body) {
	if len(b.wire) == 0 {
		return
	}
	m := b.wire[0]
	b.wire = b.wire[1:]
	switch f.hear(m); {
	case m.end:
		f.leave(b, event.Counted(b.got))
	case m.token != nil:
		b.live = true
	default:
		b.got++
	}
}

func (f *flow) leave(b *body, mark uint64) {
	if b.live {
		f.token = causal.Join(f.token, b.call.Token(mark))
	}
	f.in = slices.DeleteFunc(f.in, func(other *body) bool { return other == b })
}
