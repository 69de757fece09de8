package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/load"
)

func (b *bench) step(ctx context.Context, name string) (err error) {
	d, more := b.drill, load.For(b.Duration)
	if d.PostEvents = b.Post; name == "fill" || name == "due" {
		d.PostEvents = 0
	}
	if name == "due" {
		more = d.DueTogether(b.Due, b.Lead)
		b.lap("set")
	}
	go b.profile(ctx, name)
	switch name {
	case "fill":
		d.Fill()
	case "idle":
		fault.Wait(ctx, b.Duration)
	case "full":
		d.Rush(d.Wakes, more)
	case "endless":
		d.Pace(d.Sessions, b.Rate, b.withLaps(name, more))
	default:
		var over atomic.Bool
		changed := make(chan error, 1)
		go func() {
			changed <- b.change(ctx, name, load.For(b.Duration))
			over.Store(true)
		}()
		workload := d.Wakes
		if name == "soak" {
			workload = d.WakesAndVisits // sleepers never end, so alone they leave expiry idle
		}
		d.Pace(workload, b.Rate, b.withLaps(name, func() bool { return more() || !over.Load() }))
		err = <-changed
	}
	cost := b.usage.Take()
	lap, failed := d.Finish(name)
	b.usage.Take()
	if b.show(lap, cost); name == "full" && b.Share > 0 {
		b.Rate = b.Share * float64(lap.Events) / lap.Seconds
	}
	return errors.Join(err, failed)
}

func (b *bench) lap(name string) {
	lap, _ := b.drill.Lap(name) // the step's end reports a failure
	b.show(lap, b.usage.Take())
}

// withLaps is more, and prints a line each time that b.Every has passed.
func (b *bench) withLaps(name string, more func() bool) func() bool {
	lap := load.For(b.Every)
	return func() bool {
		goOn := more()
		if goOn && !lap() {
			lap = load.For(b.Every)
			b.lap(name)
		}
		return goOn
	}
}

// change does to the nodes what a step calls for, and waits until all shards are fully copied again.
func (b *bench) change(ctx context.Context, step string, more func() bool) (err error) {
	running := slices.DeleteFunc(b.cluster.All(), func(n *local.Node) bool { return !n.Running() })
	last, began := running[len(running)-1], time.Now()
	switch step {
	case "restart":
		for i := 0; i < len(running) && err == nil; i++ {
			err = errors.Join(running[i].StopForRestart(ctx), b.start(ctx, running[i]))
		}
	case "kill", "pause":
		fault.Wait(ctx, time.Second) // so that deadlines are open
		if step == "pause" {
			err = last.Signal(syscall.SIGSTOP)
			fault.Wait(ctx, 20*time.Second)
		}
		last.Kill()
		fault.Wait(ctx, 3*time.Second) // and the others have noticed
	case "add":
		_, err = b.cluster.Add(ctx)
	case "remove":
		err = last.Stop(ctx)
	case "soak":
		for i := 0; err == nil; i++ {
			if fault.Wait(ctx, b.Churn); !more() || ctx.Err() != nil {
				break
			}
			err = b.replace(ctx, running[i%len(running)], i%3 == 2)
		}
	default:
		return nil
	}
	if err != nil || step == "soak" {
		return err
	}
	return b.awaitCopies(ctx, began)
}

// awaitCopies says when all shards had their copies again, or that they did not within the patience.
func (b *bench) awaitCopies(ctx context.Context, began time.Time) error {
	patient, cancel := context.WithDeadline(ctx, began.Add(b.Patience))
	defer cancel()
	err := b.cluster.WaitHealthy(patient)
	for errors.Is(err, context.DeadlineExceeded) && patient.Err() == nil {
		err = b.cluster.WaitHealthy(patient)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		fmt.Printf("  copies were still missing after %v\n", b.Patience)
		return nil
	} else if err == nil {
		fmt.Printf("  all shards had their copies after %.0f s\n", time.Since(began).Seconds())
	}
	return err
}

// replace puts an empty node at the address of one that leaves or dies.
func (b *bench) replace(ctx context.Context, n *local.Node, dies bool) (err error) {
	if dies {
		n.Kill()
	} else {
		err = n.Stop(ctx)
	}
	return errors.Join(err, os.RemoveAll(n.Dir), b.start(ctx, n))
}

func (b *bench) start(ctx context.Context, n *local.Node) error {
	began := time.Now()
	if err := n.Restart(ctx); err != nil {
		return err
	}
	fmt.Printf("  %s was ready %.1f s after its start\n", n.Name, time.Since(began).Seconds())
	return b.awaitCopies(ctx, began)
}
