package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	// A machine measures its clock every tuneEvery, by the quickest of so many round trips.
	tuneEvery, tuningTrips = 10 * time.Second, 8
	// The past is sent in steps, each of what a run sends in populateStep. No machine gets a step ahead, or its events would time out.
	populateStep = time.Second
	redialEvery  = 500 * time.Millisecond
)

// player is a machine's end of its line to the conductor.
type player struct {
	*score
	offset atomic.Int64 // of the conductor's clock from the run's own

	mu                sync.Mutex
	line              machineLine
	quickest, slowest time.Duration // of the round trips that have set the offset
}

// Join emits one machine's events to its node, as the conductor at an address says, and reports there too.
// Of the options it uses the cluster, ReplaceRules, Settle and OnSecond.
func Join(ctx context.Context, address string, o Options) (*Report, error) {
	way, err := newRoute(o.nearestFirst(0))
	if err != nil {
		return nil, err
	}
	own := streamSender{route: way}
	if err := own.dial(ctx); err != nil {
		return nil, err
	}
	node := own.conn.Node
	own.moveTo(0)
	conn, err := dialConductor(ctx, address, o.Settle)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	line, err := openLine(ctx, conn, o.Cluster.Token, true)
	if err != nil {
		return nil, fmt.Errorf("%s is no conductor with the same ROVE_TOKEN: %w", address, err)
	}
	p := &player{line: line}
	first, err := p.ask(call{Node: node})
	if p.score = first.Score; err != nil {
		return nil, err
	} else if p.score == nil || p.Machine < 0 || p.Machine >= len(p.Nodes) || len(p.Nodes) != p.Workload.Machines {
		return nil, fmt.Errorf("%s is no conductor of a load", address)
	}
	report, err := Run(ctx, Options{
		Workload: p.Workload, Rules: p.Rules, Warmup: p.Warmup, Duration: p.Duration, Settle: p.Settle,
		Cluster: o.Cluster, ReplaceRules: o.ReplaceRules, OnSecond: o.OnSecond,
		Via: Local, Lanes: 1, SkipHistory: true, SubscribeAt: o.Cluster.URLs[0], Part: cluster.Part{Index: p.Machine % max(p.Readers, 1), Of: p.Readers}, player: p,
	})
	if err != nil {
		_ = p.line.send(call{Failure: err.Error()}) // the conductor may be the cause
		return nil, err
	}
	report.ClockError = new(milliseconds(p.slowest / 2))
	_, err = p.ask(call{Report: report})
	return report, err
}

func dialConductor(ctx context.Context, address string, patience time.Duration) (net.Conn, error) {
	for end := time.Now().Add(patience); ; {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn, nil
		} else if time.Now().After(end) || !wait(ctx, redialEvery) {
			return nil, fmt.Errorf("reach the conductor: %w", err)
		}
	}
}

func (p *player) ask(c call) (a answer, _ error) {
	if err := errors.Join(p.line.send(c), p.line.in.Decode(&a)); a.Failure != "" {
		return a, fmt.Errorf("the conductor ended the run: %s", a.Failure)
	} else if err != nil {
		return a, fmt.Errorf("talk to the conductor: %w", err)
	}
	return a, nil
}

// reads reports whether a run reads and checks verdicts. One without a player does.
func (p *player) reads() bool { return p == nil || p.Machine < p.Readers }

// meet waits for all other machines, if the run has any, and returns the time at which the last came.
func (r *run) meet() time.Duration {
	if r.player == nil {
		return r.now()
	}
	r.player.mu.Lock()
	defer r.player.mu.Unlock()
	a, err := r.player.ask(call{Meet: true})
	if err != nil {
		r.fail(err)
	}
	return a.Now
}

// tune sets the run's clock by the conductor's. It keeps the last setting if even the quickest round trip is unusually slow.
func (r *run) tune() {
	p := r.player
	p.mu.Lock()
	defer p.mu.Unlock()
	best, offset := kestrel.Forever, time.Duration(0)
	for range tuningTrips {
		sent := time.Since(r.began)
		a, err := p.ask(call{})
		if err != nil {
			r.fail(err)
			return
		}
		if took := time.Since(r.began) - sent; took < best {
			best, offset = took, a.Now-sent-took/2
		}
	}
	if p.quickest == 0 || best < p.quickest {
		p.quickest = best
	}
	if best <= 2*p.quickest {
		p.slowest = max(p.slowest, best)
		p.offset.Store(int64(offset))
	}
}

// turnIn spreads the machines evenly over a time, so that their calls don't queue at the conductor.
func (p *player) turnIn(span time.Duration) time.Duration {
	return span * time.Duration(p.Machine) / time.Duration(len(p.Nodes))
}

// keepInTune follows the conductor's clock, from which the machine's may drift by milliseconds in a minute.
func (r *run) keepInTune(ctx context.Context) {
	for at := r.zero + r.player.turnIn(tuneEvery); at < r.zero+r.Warmup+r.Duration && wait(ctx, at-r.now()); at += tuneEvery {
		r.tune()
	}
}

// populateTogether is populate for a player. It sets the time at which all machines start.
func (r *run) populateTogether(ctx context.Context) error {
	l := r.lanes[0]
	l.out = r.driver.newEmitter()
	for until := r.w.Start(); until < 0 && ctx.Err() == nil; {
		r.meet()
		until = min(until+populateStep, 0)
		l.populate(ctx, until)
		r.drainPast(ctx)
	}
	r.zero = r.meet() + startLead + tuningTrips*time.Millisecond*time.Duration(r.w.Machines)
	r.enter("waiting to start")
	wait(ctx, r.player.turnIn(tuningTrips*time.Millisecond*time.Duration(r.w.Machines)))
	r.tune()
	wait(ctx, r.zero-r.now())
	return context.Cause(ctx)
}
