package load

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	// timedProcesses: one process in so many times its acknowledgements, since the library's hook copies each event.
	timedProcesses = 16
	// startAhead is how long before its first event a process is started, in the workload's time.
	startAhead = time.Second
	// countEvery spaces out the visits to all clients' counters.
	countEvery = 2 * time.Millisecond
)

// clientDriver runs a Client for each process of the fleet, and replaces it when its time is up.
type clientDriver struct {
	*run
	closeLinks context.CancelFunc
	processes  []process
	tasks      sync.WaitGroup

	counting      sync.Mutex
	counted       time.Duration
	acked, failed int64
}

// process is one place in the fleet.
type process struct {
	sync.Mutex
	options client.Options
	running []incarnation
	ended   client.Stats               // the sum over closed clients
	due     map[eventKey]time.Duration // of unacknowledged events; nil if the process is not timed
}

type incarnation struct {
	*client.Client
	number  int
	closing bool
}

type eventKey struct {
	key string
	id  client.ID
}

func newClientDriver(ctx context.Context, r *run) (driver, error) {
	links, closeLinks := context.WithCancel(context.WithoutCancel(ctx)) // they outlast the run, for the clients' farewells
	d := &clientDriver{run: r, processes: make([]process, len(r.w.Fleet)), closeLinks: closeLinks}
	for i, member := range r.w.Fleet {
		way, err := newRoute(r.nearestFirst(member.Machine))
		if err == nil && member.Lag > 0 {
			way, err = slowLink(links, way, member.Lag)
		}
		if err != nil {
			closeLinks()
			return nil, err
		}
		// A thousand key tables share one heap here, so each is only as big as its share of the live parcels.
		keys := max(256, int(member.Share*float64(r.w.Live/r.Part.Count())))
		p := &d.processes[i]
		p.options = client.Options{Token: way.token, TLS: way.tls, Keys: keys, Linger: r.Linger, OnError: d.hear}
		for _, u := range way.urls {
			p.options.Nodes = append(p.options.Nodes, u.String())
		}
		if i%timedProcesses == 1 && member.Lag == 0 {
			p.due, p.options.OnAck = map[eventKey]time.Duration{}, func(a client.Ack) { d.timeAck(p, a) }
		}
	}
	d.tasks.Go(func() {
		for d.replaceProcesses(ctx); wait(ctx, sampleEvery); {
			d.replaceProcesses(ctx)
		}
	})
	return d, nil
}

// hear ends the run if a node refuses an event. The library deals with other errors, and counts what they cost.
func (d *clientDriver) hear(err error) {
	if errors.Is(err, client.ErrRefused) {
		d.fail(err)
	}
}

func (d *clientDriver) timeAck(p *process, a client.Ack) {
	p.Lock()
	due, timed := p.due[eventKey{a.Key, a.ID}]
	delete(p.due, eventKey{a.Key, a.ID})
	p.Unlock()
	if timed {
		d.acks.addSince(d.now(), due)
	}
}

// clientOf returns one incarnation of a locked process, which it starts if need be.
// On an error it ends the run and returns a nil Client, which emits nothing.
func (d *clientDriver) clientOf(index, number int) *client.Client {
	p := &d.processes[index]
	for _, c := range p.running {
		if c.number == number {
			return c.Client
		}
	}
	p.options.Name = d.w.Source(index, number)
	c, err := client.New(p.options)
	if err != nil {
		d.fail(err)
	}
	p.running = append(p.running, incarnation{Client: c, number: number})
	return c
}

// replaceProcesses starts the clients that will soon be needed, and closes those that every lane has passed.
func (d *clientDriver) replaceProcesses(ctx context.Context) {
	reached := d.reached()
	for i := range d.processes {
		p := &d.processes[i]
		p.Lock()
		d.clientOf(i, d.w.Incarnation(i, reached+startAhead))
		for j := range p.running {
			if c := &p.running[j]; c.number < d.w.Incarnation(i, reached) && !c.closing {
				old := c.Client
				c.closing = true
				d.tasks.Go(func() { p.retire(ctx, old) })
			}
		}
		p.Unlock()
	}
}

func (p *process) retire(ctx context.Context, old *client.Client) {
	closing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(farewellTime, cancel) })()
	_ = old.Close(closing) // what it gives up on is in its counters
	p.Lock()
	defer p.Unlock()
	addAnswers(&p.ended, old.Stats())
	p.running = slices.DeleteFunc(p.running, func(c incarnation) bool { return c.Client == old })
}

func addAnswers(sum *client.Stats, s client.Stats) {
	sum.Acked += s.Acked
	sum.Dropped += s.Dropped
	sum.Conflicts += s.Conflicts
	sum.Resent += s.Resent
}

// stats sums the counters of all clients so far.
func (d *clientDriver) stats() (sum client.Stats) {
	for i := range d.processes {
		p := &d.processes[i]
		p.Lock()
		addAnswers(&sum, p.ended)
		for _, c := range p.running {
			addAnswers(&sum, c.Stats())
		}
		p.Unlock()
	}
	return sum
}

func (d *clientDriver) answered() (acked, failed int64) {
	d.counting.Lock()
	defer d.counting.Unlock()
	if d.now() > d.counted+countEvery {
		sum := d.stats()
		d.counted, d.acked, d.failed = d.now(), int64(sum.Acked), int64(sum.Dropped+sum.Conflicts)
	}
	return d.acked, d.failed
}

// farewellTime is for the clients to say that they have ended, or else each would get a verdict for having vanished.
const farewellTime = 3 * time.Second

func (d *clientDriver) close() {
	defer d.closeLinks()
	d.tasks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), farewellTime)
	defer cancel()
	for i := range d.processes {
		for _, c := range d.processes[i].running {
			d.tasks.Go(func() { _ = c.Close(ctx) }) // the report has counted what is left
		}
	}
	d.tasks.Wait()
}

// clientEmitter keeps, for each of a lane's live parcels, the tokens that later steps will follow.
type clientEmitter struct {
	*clientDriver
	tokens kestrel.Slots[[kestrel.UsualSteps]client.Token] // by step
	more   map[int][]client.Token                          // in their place, for longer parcels
	attrs  []byte
}

// tokensOf returns the tokens of an item's parcel, by step.
func (e *clientEmitter) tokensOf(item kestrel.Item) []client.Token {
	if steps := len(item.Parcel.Steps); steps > kestrel.UsualSteps {
		if len(e.more[item.Slot]) < steps {
			e.more[item.Slot] = make([]client.Token, steps)
		}
		return e.more[item.Slot]
	}
	return e.tokens.At(item.Slot)[:]
}

func (d *clientDriver) newEmitter() emitter {
	return &clientEmitter{clientDriver: d, more: map[int][]client.Token{}}
}

func (e *clientEmitter) emit(item kestrel.Item, due time.Duration) {
	parcel := item.Parcel
	step := &parcel.Steps[item.Step]
	tokens := e.tokensOf(item)
	var after client.Token
	if earlier, later := min(step.After[0], step.After[1]), max(step.After[0], step.After[1]); earlier != kestrel.NoStep {
		after = tokens[earlier].Join(tokens[later])
	} else if later != kestrel.NoStep {
		after = tokens[later]
	}
	e.attrs = e.w.AppendAttrs(e.attrs[:0], parcel, item.Step)

	p := &e.processes[step.Process]
	p.Lock()
	c := e.clientOf(int(step.Process), int(step.Incarnation))
	token, receipt := c.EmitAfter(after, kestrel.Entity, parcel.Key, step.Type.String(), client.Object(e.attrs))
	if p.due != nil && due != untimed {
		p.due[eventKey{parcel.Key, receipt.ID}] = due
	}
	p.Unlock()
	if step.Followed {
		tokens[item.Step] = token
	}
}

func (*clientEmitter) flush() {}

// serviceOf returns the name that a client was given, from a source of the form NAME.RANDOM#GENERATION.
func serviceOf(source string) string {
	if dot := strings.LastIndexByte(source, '.'); dot >= 0 && strings.Contains(source, "#") {
		return source[:dot]
	}
	return source
}
