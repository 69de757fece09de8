package poll

import (
	"sync"
	"testing"
	"time"
)

// run runs a poller that keeps its processor, as a node's does.
func run(t *testing.T, loop Loop) *Poller {
	t.Helper()
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	loop.Dedicated = true
	go func() { _ = p.Run(t.Context(), loop) }()
	return p
}

func TestNothingIsReadDuringARest(t *testing.T) {
	const rest, exchanges = 3 * time.Millisecond, 20
	p := run(t, Loop{Tick: time.Hour, Pause: func(time.Time) (_, _ time.Duration) { return rest, time.Hour }})
	_, client := serveOn(t, p, "")
	began := time.Now()
	for range exchanges + 1 {
		exchange(t, client, "one\n", "one\n")
	}
	if took := time.Since(began); took < exchanges*rest {
		t.Errorf("%d iterations took only %v", exchanges, took)
	}
}

func TestAnIterationBeginsWhenItIsDue(t *testing.T) {
	began := make(chan bool, 1)
	run(t, Loop{Tick: time.Hour, Pause: func(time.Time) (_, _ time.Duration) {
		select {
		case began <- true:
		default:
		}
		return 0, 2 * longestHold
	}})
	for range 3 {
		<-began
	}
}

func TestNoWakeUpIsLost(t *testing.T) {
	p := run(t, Loop{Tick: time.Hour})
	var posters sync.WaitGroup
	for range 4 {
		posters.Go(func() {
			for done, i := make(chan bool, 1), 0; i < 2000; i++ {
				p.Post(func() { done <- true })
				<-done
			}
		})
	}
	posters.Wait()
}
