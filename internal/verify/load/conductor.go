package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"rove.example/rove/internal/server/transport"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	// startLead is the time for all machines to hear of a meeting's end, and to measure their clocks again.
	startLead = time.Second
	// helloWithin is how long a connection may take to show that it is a machine's.
	helloWithin = 10 * time.Second
	// machineBytes bounds all that one machine sends.
	machineBytes = 64 << 20
)

// call is a line from a machine to the conductor. An empty one asks for the time.
type call struct {
	Node    uint32  `json:",omitempty"` // the id of the machine's node, in its first line
	Meet    bool    `json:",omitempty"` // the answer waits until all machines have asked so
	Report  *Report `json:",omitempty"`
	Failure string  `json:",omitempty"`
}

// answer follows each call.
type answer struct {
	Now     time.Duration // on the conductor's clock. All machines get the same at a meeting
	Score   *score        `json:",omitempty"`
	Failure string        `json:",omitempty"`
}

// score is one machine's share of a run.
type score struct {
	Workload                 kestrel.Config
	Rules                    string
	Warmup, Duration, Settle time.Duration
	Machine, Readers         int
	Nodes                    []uint32 // by machine
	Timetable                timetable
}

type conductor struct {
	began    time.Time
	machines int
	progress func(phase string)

	mu      sync.Mutex
	meeting *meeting
	report  Report
}

type meeting struct {
	number, present int
	endedAt         time.Duration
	ended           chan struct{}
}

type machineLine struct {
	net.Conn
	in *json.Decoder
}

func (l machineLine) send(v any) error { return json.NewEncoder(l).Encode(v) }

func newMachineLine(ctx context.Context, conn net.Conn) machineLine {
	context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Unix(1, 0)) }) // the read reports a closed connection
	return machineLine{conn, json.NewDecoder(io.LimitReader(conn, machineBytes))}
}

// openLine has both ends prove that they have the same token. It closes the connection if they don't.
func openLine(ctx context.Context, conn net.Conn, token string, outbound bool) (machineLine, error) {
	patience, cancel := context.WithTimeout(ctx, helloWithin)
	defer cancel()
	if outbound { // the conductor answers only once it has made the timetables
		patience = ctx
	}
	defer context.AfterFunc(patience, func() { conn.Close() })()
	stream, err := transport.Secure(conn, "load "+token, outbound)
	if err != nil {
		conn.Close()
		return machineLine{}, err
	}
	return newMachineLine(ctx, stream), nil
}

// Conduct has each of the workload's machines emit its own events, once so many have called Join, and merges their reports.
// Of the options it uses the workload, the rules, the times, the cluster's token and OnSecond. It closes the listener.
func Conduct(ctx context.Context, listener net.Listener, o Options, readers int) (*Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	context.AfterFunc(ctx, func() { listener.Close() })
	common := score{Workload: o.Workload, Warmup: o.Warmup, Duration: o.Duration, Readers: min(readers, o.Workload.Machines)}
	if err := o.complete(); err != nil {
		return nil, err
	} else if o.FullSpeed || readers < 1 {
		return nil, errors.New("a run on the nodes' own machines needs a fixed rate, and at least one reader")
	} else if at, _ := listener.Addr().(*net.TCPAddr); o.Cluster.Token == "" && (at == nil || !at.IP.IsLoopback()) {
		return nil, errors.New("beyond loopback anyone could join, so give the conductor the ROVE_TOKEN that its machines have")
	}
	common.Rules, common.Settle = o.Rules, o.Settle
	w, err := kestrel.New(o.Workload)
	if err != nil {
		return nil, err
	}
	c := &conductor{began: time.Now(), machines: w.Machines, meeting: &meeting{ended: make(chan struct{})}, progress: func(phase string) {
		if o.OnSecond != nil {
			o.OnSecond(Progress{Phase: phase})
		}
	}}
	c.progress("making the timetables")
	tables := makeTimetables(ctx, w, o.Warmup+o.Duration)
	var lines []machineLine
	for len(lines) < c.machines {
		c.progress(fmt.Sprintf("%d of %d machines have joined", len(lines), c.machines))
		line, node, err := admit(ctx, listener, o.Cluster.Token)
		if err != nil {
			fail(err)
			break
		}
		lines, common.Nodes = append(lines, line), append(common.Nodes, node)
	}
	listener.Close() // or it would keep a machine that has finished, and calls for the next run
	var served sync.WaitGroup
	for m, line := range lines {
		own := common
		own.Machine, own.Timetable = m, tables[m]
		served.Go(func() {
			defer line.Close()
			if err := c.serve(ctx, line, &own); err != nil {
				fail(fmt.Errorf("the machine at %s: %w", line.RemoteAddr(), err))
				_ = line.send(answer{Failure: context.Cause(ctx).Error()}) // it may be gone
			}
		})
	}
	served.Wait()
	return &c.report, context.Cause(ctx)
}

// admit returns the next machine, and its node's id. It passes over other callers.
func admit(ctx context.Context, listener net.Listener, token string) (machineLine, uint32, error) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return machineLine{}, 0, err
		}
		line, err := openLine(ctx, conn, token, false)
		if err != nil {
			continue
		}
		silent := time.AfterFunc(helloWithin, func() { conn.Close() })
		var hello call
		if err := line.in.Decode(&hello); silent.Stop() && err == nil && hello.Node != 0 {
			return line, hello.Node, nil
		}
		conn.Close()
	}
}

// serve answers one machine until it has its report.
func (c *conductor) serve(ctx context.Context, line machineLine, own *score) error {
	for a := (answer{Score: own}); ctx.Err() == nil; {
		var next call
		if err := errors.Join(line.send(a), line.in.Decode(&next)); err != nil {
			return err
		}
		switch a = (answer{Now: time.Since(c.began)}); {
		case next.Failure != "":
			return errors.New(next.Failure)
		case next.Report != nil:
			c.mu.Lock()
			defer c.mu.Unlock()
			return errors.Join(c.report.Merge(next.Report), line.send(a))
		case next.Meet:
			a.Now = c.meet(ctx)
		}
	}
	return ctx.Err()
}

// meet returns the time at which the last machine came.
func (c *conductor) meet(ctx context.Context) time.Duration {
	c.mu.Lock()
	m := c.meeting
	if m.present++; m.present == c.machines {
		m.endedAt, c.meeting = time.Since(c.began), &meeting{number: m.number + 1, ended: make(chan struct{})}
		c.progress(fmt.Sprintf("all machines have finished step %d", m.number+1))
		close(m.ended)
	}
	c.mu.Unlock()
	select {
	case <-m.ended:
		return m.endedAt
	case <-ctx.Done():
		return 0
	}
}
