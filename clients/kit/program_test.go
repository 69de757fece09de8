package kit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	// A key's events have the types e0, e1 and so on.
	keys, keyEvents = 2, 6
	processes       = 3
	database        = processes // it numbers a key's events as a process does
	maxFlows, moves = 5, 60
)

// past is a set of events, as bits. A runtime may send a write at once or at the next flush, so it has two bounds.
type past struct{ least, most uint }

func (p *past) add(q past) { p.least, p.most = p.least|q.least, p.most|q.most }

func bitOf(key, number int) uint { return 1 << (key*keyEvents + number) }

// style says what a program may do.
type style struct {
	// An orderly one reads every response to its end before it goes on, gains nothing during an upload,
	// and ends a response with its last write. None of its verdicts may be inconclusive.
	orderly      bool
	transactions bool
	// With one of these planted bugs the steps differ from the true order.
	deaf, sneaky bool
}

// action is a step, with what only a run can fill in.
type action struct {
	step
	process int
	callee  int    // of a call, whose Text is a path
	gateway bool   // it goes through the plain gateway
	message string // the export whose token it takes
	racy    bool   // its result depends on when a closed connection is noticed
}

// program is a script for several processes, whose steps run one at a time, and the true order of its events.
type program struct {
	name    string
	actions []action
	events  [keys][]past
}

func (p *program) key(key int) string { return p.name + "-" + string(rune('a'+key)) }

type flow struct {
	name     string
	process  int
	past     past
	parent   *flow
	branches int
	serves   *call
	calls    []*call // that it has yet to read
}

type call struct {
	name             string
	callee           *flow
	upload, response body
	answered         bool
	stated           bool // the response has a Content-Length
	cut              int  // a gateway ends it after so many chunks
}

// body is written in chunks, each of which tells its writer's past. The first is the header, and has no bytes.
type body struct {
	sizes                  []int
	told                   []past
	sent, read             int
	ended, closed, dropped bool
	end                    past
}

func (b *body) write(f *flow) int {
	b.told = append(b.told, f.past)
	return b.sizes[len(b.told)-1]
}

func (b *body) flush(f *flow) {
	for ; b.sent < len(b.told); b.sent++ {
		b.told[b.sent].most = f.past.most
	}
}

func (b *body) readUpTo(f *flow, chunks int) (size int) {
	for ; b.read < chunks; b.read++ {
		f.past.add(b.told[b.read])
		size += b.sizes[b.read]
	}
	return size
}

func sum(sizes []int) (total int) {
	for _, size := range sizes {
		total += size
	}
	return total
}

type generator struct {
	program
	style
	rand     *rand.Rand
	flows    []*flow
	messages []message
	latest   [processes + 1][keys]uint
	names    int
	options  []func()
}

type message struct {
	name string
	past past
}

// generate gives the same steps for a seed, whatever the name.
func generate(name string, seed uint64, s style) *program {
	g := &generator{program: program{name: name}, style: s, rand: rand.New(rand.NewPCG(seed, 0))}
	g.begin("begin", message{})
	for move := 0; ; move++ {
		g.options = nil
		for _, f := range g.flows {
			if g.isFree(f) && move < moves {
				g.offerWork(f)
			}
			g.offerCalling(f)
			g.offerServing(f)
		}
		if len(g.options) == 0 {
			return &g.program
		}
		g.options[g.rand.IntN(len(g.options))]()
	}
}

func (g *generator) offer(weight int, enabled bool, move func()) {
	for ; enabled && weight > 0; weight-- {
		g.options = append(g.options, move)
	}
}

func (g *generator) newName() string {
	g.names++
	return g.name + "-" + strconv.Itoa(g.names)
}

func (g *generator) do(f *flow, s step) *action {
	s.Flow = f.name
	g.actions = append(g.actions, action{step: s, process: f.process})
	return &g.actions[len(g.actions)-1]
}

func (g *generator) newFlow(process int, p past) *flow {
	g.flows = append(g.flows, &flow{name: g.newName(), process: process, past: p})
	return g.flows[len(g.flows)-1]
}

func (g *generator) begin(how string, m message) {
	f := g.newFlow(g.rand.IntN(processes), m.past)
	g.do(f, step{Do: how, Name: f.name}).message = m.name
}

func (g *generator) retire(f *flow) {
	g.flows = slices.DeleteFunc(g.flows, func(other *flow) bool { return other == f })
}

// isWaiting reports whether a flow waits for a response's header, which a wrapper may take at any moment.
func isWaiting(f *flow) bool {
	return slices.ContainsFunc(f.calls, func(c *call) bool { return !c.answered && c.upload.ended })
}

func (g *generator) isFree(f *flow) bool { return !isWaiting(f) && (!g.orderly || len(f.calls) == 0) }

// record adds an event, which also follows its source's earlier ones for the key.
func (g *generator) record(f *flow, source, key int) step {
	known, number := f.past, len(g.events[key])
	known.add(past{g.latest[source][key], g.latest[source][key]})
	var before past
	for i, earlier := range g.events[key] {
		if bit := bitOf(key, i); known.least&bit != 0 {
			before.add(past{bit | earlier.least, 0})
		}
		if bit := bitOf(key, i); known.most&bit != 0 {
			before.add(past{0, bit | earlier.most})
		}
	}
	g.events[key], g.latest[source][key] = append(g.events[key], before), bitOf(key, number)
	f.past.add(past{bitOf(key, number), bitOf(key, number)})
	return step{Do: "emit", Key: g.key(key), Type: "e" + strconv.Itoa(number)}
}

func (g *generator) offerWork(f *flow) {
	key, room := g.rand.IntN(keys), len(g.flows) < maxFlows
	hasRoom := len(g.events[key]) < keyEvents && len(g.events[0])+len(g.events[1]) <= len(g.actions)/5
	g.offer(12, hasRoom, func() { g.do(f, g.record(f, f.process, key)) })
	g.offer(3, hasRoom && g.transactions, func() { g.transact(f, key) })
	g.offer(4, room && !slices.ContainsFunc(f.calls, func(c *call) bool { return !c.answered }), func() { g.call(f) })
	g.offer(1, true, func() {
		g.messages = append(g.messages, message{g.newName(), f.past})
		g.do(f, step{Do: "export", Name: g.messages[len(g.messages)-1].name})
	})
	if len(g.messages) > 0 {
		m := g.messages[g.rand.IntN(len(g.messages))]
		g.offer(1, len(g.flows) < maxFlows-2, func() { g.begin("import", m) })
		g.offer(1, true, func() {
			if !g.sneaky {
				f.past.add(m.past)
			}
			if !g.deaf {
				g.do(f, step{Do: "absorb"}).message = m.name
			}
		})
	}
	g.offer(1, room, func() {
		branch := g.newFlow(f.process, f.past)
		branch.parent, f.branches = f, f.branches+1
		g.do(f, step{Do: "fork", Name: branch.name})
	})
	for _, branch := range g.flows {
		g.offer(2, branch.parent == f && isIdle(branch), func() {
			f.past.add(branch.past)
			f.branches--
			g.retire(branch)
			g.do(f, step{Do: "join", Name: branch.name})
		})
	}
	g.offer(2, f != g.flows[0] && f.parent == nil && isIdle(f), func() { g.retire(f) })
}

func isIdle(f *flow) bool { return f.branches == 0 && f.serves == nil && len(f.calls) == 0 }

// transact writes an event by itself or through a trigger, or rolls one back.
func (g *generator) transact(f *flow, key int) {
	steps := []step{{Do: "emit", Key: g.key(key), Type: "e0"}, {Do: "rollback"}}
	if g.rand.IntN(5) > 0 {
		steps = []step{g.record(f, database, key)}
	}
	if table := []string{"", "scans", "deferred_scans"}[g.rand.IntN(3)]; table != "" {
		steps[0] = step{Do: "sql", Text: fmt.Sprintf("INSERT INTO %s VALUES ('%s', '%s')", table, steps[0].Key, steps[0].Type)}
	}
	g.do(f, step{Do: "transaction", Steps: steps})
}

func (g *generator) chunks(least int) []int {
	sizes := []int{0}
	for range least + g.rand.IntN(3) {
		sizes = append(sizes, []int{10, 10, 1500, 5000}[g.rand.IntN(4)])
	}
	return sizes
}

func (g *generator) call(f *flow) {
	c := &call{name: g.newName(), callee: g.newFlow(g.rand.IntN(processes), f.past), stated: g.rand.IntN(3) == 0}
	c.response.sizes, c.upload.ended = g.chunks(g.rand.IntN(2)), g.rand.IntN(5) > 0
	c.callee.serves, f.calls = c, append(f.calls, c)
	s := step{Do: "call", Name: c.name, Text: []string{"/plain/", "/plain/", "/layer/"}[g.rand.IntN(3)] + c.callee.name}
	if !c.upload.ended {
		c.upload.sizes = g.chunks(1)
		c.upload.write(f)
		s.Bytes = c.upload.write(f)
	}
	gateway := g.rand.IntN(4) == 0
	if gateway && !g.orderly && len(c.response.sizes) > 2 {
		c.cut = 2
		s.Text += "?cut=" + strconv.Itoa(c.response.sizes[1])
	}
	a := g.do(f, s)
	a.callee, a.gateway = c.callee.process, gateway
	g.do(c.callee, step{Do: "accept", Name: c.callee.name})
}

func (g *generator) offerCalling(f *flow) {
	for _, c := range f.calls {
		up, b := &c.upload, &c.response
		g.offer(4, !up.ended && len(up.told) < len(up.sizes), func() { g.do(f, step{Do: "send", Name: c.name, Bytes: up.write(f)}) })
		g.offer(4, !up.ended && len(up.told) == len(up.sizes), func() {
			up.flush(f)
			up.ended, up.end = true, f.past
			g.do(f, step{Do: "sent", Name: c.name})
		})
		g.offer(8, !c.answered && b.sent > 0, func() {
			c.answered = true
			b.readUpTo(f, 1)
			g.do(f, step{Do: "answer", Name: c.name})
		})
		if !c.answered || isWaiting(f) {
			continue
		}
		last, leave := len(b.sizes), func(how string) {
			b.dropped, f.calls = true, slices.DeleteFunc(f.calls, func(other *call) bool { return other == c })
			g.do(f, step{Do: how, Name: c.name})
		}
		if c.cut > 0 {
			last = c.cut
		}
		// A gateway may wait for the rest of a chunk before it passes an earlier one on.
		g.offer(4, b.sent == len(b.told) && b.read < min(b.sent, last), func() { g.do(f, step{Do: "read", Name: c.name, Bytes: b.readUpTo(f, b.read+1)}) })
		g.offer(8, b.sent >= last && (b.ended || c.stated || c.cut > 0), func() {
			if b.readUpTo(f, last); !c.stated && c.cut == 0 {
				f.past.add(b.end)
			}
			leave("drain")
		})
		g.offer(1, !g.orderly, func() { leave("cancel") })
	}
}

func (g *generator) offerServing(f *flow) {
	c := f.serves
	if c == nil || !g.isFree(f) {
		return
	}
	up, b := &c.upload, &c.response
	if len(up.sizes) > 0 && !up.closed {
		// A chunk of an upload leaves some time after it is written, so it may tell all that its writer has by its reading.
		g.offer(3, max(up.read, 1) < len(up.told), func() {
			up.flush(g.callerOf(c))
			g.do(f, step{Do: "read", Name: f.name + ".request", Bytes: up.readUpTo(f, max(up.read, 1)+1)})
		})
		g.offer(6, up.ended, func() {
			up.closed = true
			f.past.add(up.end)
			g.do(f, step{Do: "drain", Name: f.name + ".request"})
		})
		return
	}
	output := func(s step) { g.do(f, s).racy = b.dropped || c.cut > 0 }
	begin := func() {
		if len(b.told) > 0 {
			return
		}
		if b.write(f); c.stated {
			// Its caller may be done before the handler, whose connection would then hold the next call up.
			output(head(200, "Content-Length", strconv.Itoa(sum(b.sizes)), "Connection", "close"))
		}
	}
	left := len(b.sizes) - max(len(b.told), 1)
	mayGoOn := !g.orderly || left > 0
	g.offer(2, mayGoOn && len(b.told) == 0 && !c.stated, func() { begin(); output(head(201)) })
	g.offer(4, mayGoOn && (len(b.told) == 0 || b.sent < len(b.told)), func() { begin(); b.flush(f); output(step{Do: "flush"}) })
	g.offer(4, left > 1 || left == 1 && !g.orderly, func() { begin(); output(step{Do: "write", Bytes: b.write(f)}) })
	g.offer(3, left <= 1 && len(f.calls) == 0, func() {
		s := step{Do: "end"}
		if begin(); left == 1 {
			s.Bytes = b.write(f)
		}
		b.flush(f)
		b.ended, b.end, f.serves = true, f.past, nil
		output(s)
		g.retire(f) // some runtimes end a response only when its handler returns
	})
}

func (g *generator) callerOf(c *call) *flow {
	return g.flows[slices.IndexFunc(g.flows, func(f *flow) bool { return slices.Contains(f.calls, c) })]
}
