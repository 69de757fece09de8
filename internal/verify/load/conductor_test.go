package load

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func TestEachMachineEmitsItsOwnEvents(t *testing.T) {
	urls := local.StartTest(t, local.Options{Nodes: 3}).URLs()
	conduct := func(leaves bool) (*Report, error) {
		listener, o := listen(t), small(urls, "")
		o.Workload.Shared, o.Warmup = kestrel.Shared{Writers: 3, Rate: 100}, time.Second
		o.Workload.Burst = kestrel.Burst{For: time.Second / 2, Factor: 2, Parcels: 30}
		if stranger, err := net.Dial("tcp", listener.Addr().String()); err == nil {
			stranger.Close()
		}
		var machines sync.WaitGroup
		defer machines.Wait()
		for i, url := range urls {
			machines.Go(func() {
				ctx, leave := context.WithCancel(t.Context())
				defer leave()
				own := Options{Cluster: apiclient.Config{URLs: []string{url}}}
				if leaves && i == 0 {
					own.OnSecond = func(Progress) { leave() }
				}
				if _, err := Join(ctx, listener.Addr().String(), own); leaves == (err == nil) {
					t.Errorf("machine %d ended with %v", i, err)
				}
			})
		}
		o.OnSecond = func(p Progress) {
			if strings.Contains(p.Phase, "finished step") && listener.Close() == nil {
				t.Error("a conductor that has all its machines still takes calls")
			}
		}
		return Conduct(t.Context(), listener, o, 2)
	}

	r, err := conduct(false)
	if err != nil {
		t.Fatal(err)
	}
	if v := r.Verdicts; r.Faults() > 0 || v.Violations == 0 || v.Received != v.Expected || r.Parts != 3 || r.ToVerdict == nil || r.ClockError == nil {
		t.Errorf("the report is %+v", r)
	}
	if _, err := conduct(true); err == nil || !strings.Contains(err.Error(), "the machine at") {
		t.Errorf("with a machine that left, the run ended with %v", err)
	}
}

func TestAMachineTakesTheConductorsTime(t *testing.T) {
	t.Parallel()
	here, there := net.Pipe()
	defer here.Close()
	c := &conductor{began: time.Now().Add(-time.Hour)}
	go func() { _ = c.serve(t.Context(), newMachineLine(t.Context(), there), nil) }()
	r := &run{began: time.Now(), fail: func(err error) { t.Error(err) }}
	r.player = &player{line: newMachineLine(t.Context(), here)}
	if err := r.player.line.in.Decode(new(answer)); err != nil {
		t.Fatal(err)
	}
	r.tune()
	before, now, after := time.Since(c.began), r.now(), time.Since(c.began)
	if bound := r.player.slowest / 2; now < before-bound || now > after+bound {
		t.Errorf("between %v and %v the machine's time was %v, with an error of at most %v", before, after, now, bound)
	}
}

func TestAConductorAdmitsOnlyMachinesWithItsToken(t *testing.T) {
	t.Parallel()
	listener := listen(t)
	defer listener.Close()
	go func() {
		for i, token := range []string{"", "wrong", "right"} {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				return
			}
			line := newMachineLine(t.Context(), conn)
			if token != "" {
				line, err = openLine(t.Context(), conn, token, true)
			}
			if err == nil {
				_ = line.send(call{Node: uint32(i + 1)})
			}
		}
	}()
	line, node, err := admit(t.Context(), listener, "right")
	if err != nil || node != 3 {
		t.Fatalf("it admits caller %d: %v", node, err)
	}
	line.Close()
}
