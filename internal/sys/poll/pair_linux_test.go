package poll

import (
	"context"
	"errors"
	"io"
	"runtime"
	"testing"
	"time"
)

// runPair runs a poller that may step out, and gives End to the test.
func runPair(t *testing.T, tick time.Duration, end func(p *Poller, tick bool) error) (*Poller, <-chan error) {
	t.Helper()
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		ended <- p.Run(t.Context(), Loop{Tick: tick, Dedicated: true, End: func(tick bool) error { return end(p, tick) }})
	}()
	return p, ended
}

func await[T any](t *testing.T, what string, c <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-c:
	case <-time.After(time.Minute):
		t.Fatalf("waited in vain for %s", what)
	}
	return value
}

// hang returns once the poller is out on a task that lasts as long as ctx.
func hang(ctx context.Context, t *testing.T, p *Poller) {
	t.Helper()
	out := make(chan struct{})
	p.Post(func() {
		p.StepOut(func() {
			close(out)
			<-ctx.Done()
		})
	})
	await(t, "the task", out)
}

func TestSocketsAreReadDuringATask(t *testing.T) {
	p, _ := runPair(t, time.Hour, func(*Poller, bool) error { return nil })
	_, client := serveOn(t, p, "")
	ctx, release := context.WithCancel(t.Context())
	defer release()
	hang(ctx, t, p)
	for range 200 { // enough to make it busy
		exchange(t, client, "one\n", "one\n")
	}
	next := make(chan struct{})
	p.Post(func() { p.StepOut(func() { close(next) }) })
	exchange(t, client, "two\n", "two\n")
	select {
	case <-next:
		t.Fatal("two chores ran at once")
	default:
	}
	release()
	await(t, "the task that waited", next)
}

func TestTicksGoOnDuringATaskAndRunEnds(t *testing.T) {
	ticks := 0
	p, ended := runPair(t, time.Millisecond, func(p *Poller, tick bool) error {
		if tick && p.pair.out {
			if ticks++; ticks == 5 {
				return io.EOF
			}
		}
		return nil
	})
	hang(t.Context(), t, p)
	if err := await(t, "the end", ended); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

// With no ticks, a wake-up that is lost while the loop changes hands stops this for good.
func TestNoWakeUpIsLostBetweenPartners(t *testing.T) {
	finished, seen := make(chan int, 1), make(chan int, 1)
	p, _ := runPair(t, time.Hour, func(*Poller, bool) error {
		select {
		case i := <-finished:
			seen <- i
		default:
		}
		return nil
	})
	iterations := 0 // unguarded, for the race detector
	for i := range 3000 {
		posted := make(chan struct{})
		p.Post(func() {
			iterations++
			p.StepOut(func() { finished <- i })
		})
		for began := time.Now(); time.Since(began) < time.Duration(i%100)*time.Microsecond; {
			runtime.Gosched()
		}
		p.Post(func() {
			iterations++
			close(posted)
		})
		await(t, "a posted call", posted)
		if got := await(t, "the iteration after a task", seen); got != i || iterations != 2*i+2 {
			t.Fatalf("round %d ended as %d, after %d calls", i, got, iterations)
		}
	}
}
