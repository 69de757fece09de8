package store

import "sync"

// health records the first failure of the disk.
type health struct {
	report   func(error)
	failOnce sync.Once
	cause    error
	failed   chan struct{} // closed once cause is set
}

func newHealth(report func(error)) *health {
	return &health{report: report, failed: make(chan struct{})}
}

func (h *health) fail(err error) {
	h.failOnce.Do(func() {
		h.cause = err
		close(h.failed)
		go h.report(err)
	})
}

func (h *health) err() error {
	select {
	case <-h.failed:
		return h.cause
	default:
		return nil
	}
}
