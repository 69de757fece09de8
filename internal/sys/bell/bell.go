// Package bell wakes a goroutine through a pipe, so that the kernel wakes just one thread.
//
// A channel costs three sleeps when its sender goes on running, as a node's loop does: the scheduler
// wakes a thread, which naps before it may take the goroutine, and then wakes another to look for more.
package bell

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"rove.example/rove/internal/sys/thread"
)

// The states of a bell.
const (
	quiet int32 = iota
	rung
	awaited
)

// Bell has one waiter. Any goroutine may ring it.
type Bell struct {
	in, out *os.File
	state   atomic.Int32

	// These belong to the waiter.
	heard [1]byte
	watch thread.Watch
}

// NewBlocking returns a bell whose waiter keeps its thread, and so needs nothing of the scheduler to go on.
func NewBlocking() (*Bell, error) {
	var pipe [2]int
	if err := syscall.Pipe(pipe[:]); err != nil {
		return nil, err
	}
	syscall.CloseOnExec(pipe[0])
	syscall.CloseOnExec(pipe[1])
	return &Bell{out: os.NewFile(uintptr(pipe[0]), "bell"), in: os.NewFile(uintptr(pipe[1]), "bell")}, nil
}

var oneByte = []byte{0}

// Ring never blocks, since it writes once at most for each Wait.
func (b *Bell) Ring() {
	if b.state.Swap(rung) == awaited {
		_, _ = b.in.Write(oneByte) // it fails only after Close
	}
}

// Wait returns once Ring has been called since it last returned, or else after a limit, unless that is 0.
func (b *Bell) Wait(limit time.Duration) (rang bool, err error) {
	thread.Yield()
	if b.state.CompareAndSwap(quiet, awaited) {
		if limit > 0 && !b.watch.Await(b.out.Fd(), limit) && b.state.CompareAndSwap(awaited, quiet) {
			return false, nil
		}
		err = thread.Read(b.out.Fd(), b.heard[:])
	}
	b.state.Store(quiet)
	return true, err
}

// Close frees the pipe.
func (b *Bell) Close() error { return errors.Join(b.in.Close(), b.out.Close()) }
