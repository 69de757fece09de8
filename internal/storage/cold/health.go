package cold

import "sync"

// health records the first failure of the disk.
type health struct {
	report    func(error)
	failOnce  sync.Once
	cause     error
	failed    chan struct{} // closed once cause is set
	wedgeOnce sync.Once
	wedged    chan struct{}  // closed when Pebble has given up, and calls into it may never return
	calls     sync.WaitGroup // into Pebble, abandoned ones included
}

func newHealth(report func(error)) *health {
	return &health{report: report, failed: make(chan struct{}), wedged: make(chan struct{})}
}

func (h *health) fail(err error) {
	h.failOnce.Do(func() {
		h.cause = err
		h.report(err)
		close(h.failed)
	})
}

func (h *health) wedge(err error) {
	h.fail(err)
	h.wedgeOnce.Do(func() { close(h.wedged) })
}

func (h *health) err() error {
	select {
	case <-h.failed:
		return h.cause
	default:
		return nil
	}
}

// guard runs a call into Pebble, and abandons it if Pebble gives up.
func (h *health) guard(call func() error) error {
	done := make(chan error, 1)
	h.calls.Go(func() { done <- call() })
	return h.await(done)
}

// guardLast is guard for the call that closes Pebble. An abandoned call may go on, and would panic after that.
func (h *health) guardLast(call func() error) error {
	done := make(chan error, 1)
	go func() {
		h.calls.Wait()
		done <- call()
	}()
	return h.await(done)
}

func (h *health) await(done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-h.wedged:
		return h.cause
	}
}
