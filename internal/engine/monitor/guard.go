package monitor

import (
	"fmt"
	"runtime/debug"
)

// Guard runs work on m, and turns a panic into an error. A monitor shares nothing that it changes with other keys,
// so its fault need not end a node. After one, m must be loaded again.
func (m *Monitor) Guard(work func()) (fault error) {
	defer func() {
		if cause := recover(); cause != nil {
			*m = Monitor{rules: m.rules, key: m.key, encoding: m.encoding, sizes: m.sizes}
			fault = fmt.Errorf("a bug in the engine: %v\n%s", cause, debug.Stack())
		}
	}()
	work()
	return nil
}
