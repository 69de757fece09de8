package fault

import (
	"context"
	"os"
	"syscall"
	"time"
)

// Process is what Pause and Stutter act on.
type Process interface {
	Signal(os.Signal) error
}

// Pause freezes a process for a time, or until ctx ends.
func Pause(ctx context.Context, p Process, length time.Duration) error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	Wait(ctx, length)
	return p.Signal(syscall.SIGCONT)
}

// Stutter freezes a process at the start of each period, until ctx ends.
func Stutter(ctx context.Context, p Process, frozen, period time.Duration) error {
	for next := time.Now(); Wait(ctx, time.Until(next)); next = next.Add(period) {
		if err := Pause(ctx, p, frozen); err != nil {
			return err
		}
	}
	return nil
}

// Wait sleeps, and reports false if ctx ended first.
func Wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
