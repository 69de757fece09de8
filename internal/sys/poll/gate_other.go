//go:build !linux

package poll

import "errors"

// gate needs epoll.
type gate struct{}

func (*watcher) newGate() (*gate, error) { return nil, errors.ErrUnsupported }

func (*gate) set(bool) {}
func (*gate) wait(int) {}
func (*gate) close()   {}
