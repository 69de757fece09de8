//go:build !linux

package poll

import (
	"errors"
	"time"
)

type porch struct{}

func (*watcher) newPorch() (*porch, error) { return nil, errors.ErrUnsupported }

func (*porch) use(bool) {}

func (*porch) wait(time.Duration) []readiness { return nil }

func (*porch) close() {}
