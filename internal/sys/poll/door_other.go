//go:build !linux

package poll

import "errors"

// door needs epoll.
type door struct{}

func (*watcher) newDoor() (*door, error) { return nil, errors.ErrUnsupported }

func (*door) set(bool) {}
func (*door) wait(int) {}
func (*door) close()   {}
