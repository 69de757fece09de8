package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestPeerIsReachedThroughASlowLookup(t *testing.T) {
	a := start(t, Config{lookup: func(ctx context.Context, _ string) ([]string, error) {
		sleep(ctx, longDial+quickDial)
		return []string{"127.0.0.1"}, ctx.Err()
	}})
	b := start(t, Config{})
	_, port, _ := net.SplitHostPort(b.Addr())
	a.Send(net.JoinHostPort("rove-2.example", port), []byte("late"))
	if got := receive(t, b.frames); string(got) != "late" {
		t.Errorf("got %q", got)
	}
}

func TestLastAnswerServesWhileLookupsFailOrHang(t *testing.T) {
	var a addresses
	want := func(ip string, patience time.Duration, lookup lookupFunc) {
		t.Helper()
		if got, err := a.resolve(t.Context(), lookup, "peer", patience); err != nil || got[0] != ip {
			t.Errorf("got %v, %v, want %s", got, err, ip)
		}
	}
	gives := func(ip string) lookupFunc {
		return func(context.Context, string) ([]string, error) { return []string{ip}, nil }
	}
	want("old", patience, gives("old"))
	want("old", patience, func(context.Context, string) ([]string, error) { return nil, errors.New("no name server") })
	want("new", patience, gives("new"))
	want("new", time.Millisecond, func(ctx context.Context, _ string) ([]string, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

// The address is a relay's, which stands for a name or a service that still points to where another node now runs.
func TestAStaleAddressDoesNotBindTheWrongPeerForGood(t *testing.T) {
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	a, wrong, right := start(t, Config{}), start(t, Config{}), start(t, Config{Advertise: relay.Addr().String()})
	var target atomic.Pointer[node]
	target.Store(wrong)
	go func() {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			if far, err := net.Dial("tcp", target.Load().listener.Addr().String()); err == nil {
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			}
		}
	}()
	a.Send(right.Addr(), []byte("astray"))
	receive(t, wrong.frames)
	target.Store(right)
	eventually(t, "the right peer is reached", func() bool {
		a.Send(right.Addr(), []byte("again"))
		time.Sleep(20 * time.Millisecond)
		return len(right.frames) > 0
	})
}
