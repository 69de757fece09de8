package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// heldTimeout is how long a seal may take to reach its driver.
const heldTimeout = 2 * time.Second

var errHeld = errors.New("rove.seal did not reach the driver, as when a wrapper holds the lock of its queries around Commit")

// watched shows whether a query has reached its driver, which begins by asking for Done.
type watched struct {
	context.Context
	first sync.Once
}

func (w *watched) Done() <-chan struct{} {
	w.first.Do(func() {})
	return w.Context.Done()
}

// unlessHeld runs a query, and gives it up if it does not reach its driver. It can't run later, since its context has ended by then.
func unlessHeld(ctx context.Context, query func(context.Context) (sealed, error)) (sealed, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var s sealed
	w, done := &watched{Context: ctx}, make(chan error, 1)
	go func() {
		var err error
		defer func() {
			if failure := recover(); failure != nil { // a connection of pgx's pool panics once it is released
				err = fmt.Errorf("calling rove.seal: %v", failure)
			}
			done <- err
		}()
		s, err = query(w)
	}()
	select {
	case err := <-done:
		return s, err
	case <-time.After(heldTimeout):
	}
	held := false
	if w.first.Do(func() { held = true; cancel() }); held {
		return sealed{}, errHeld
	}
	err := <-done
	return s, err
}
