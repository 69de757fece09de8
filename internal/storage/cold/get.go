package cold

import (
	"errors"

	"rove.example/rove/internal/base/disk"
)

// MayHave reports false for most absent keys, and for no others. It does not wait for the disk.
func (c *Tables) MayHave(space disk.Space, name string) bool {
	return c.current.Load().mayHave(c.probe(appendKey(make([]byte, 0, 96), space, name)), 0)
}

// Get returns a row's value, in buf if that has room, or nil.
func (c *Tables) Get(buf []byte, space disk.Space, name string) []byte {
	value, _ := c.get(buf, space, name, false)
	return value
}

// TryGet is Get, if the kernel has all that it reads in memory. That takes less time than handing the read to another goroutine.
func (c *Tables) TryGet(buf []byte, space disk.Space, name string) (value []byte, done bool) {
	return c.get(buf, space, name, true)
}

func (c *Tables) get(buf []byte, space disk.Space, name string, hurried bool) (value []byte, done bool) {
	if c.check(nil) != nil {
		return nil, true
	}
	v, b := c.hold(), newBuffers()
	defer c.release(v)
	defer b.free()
	b.key, b.hurried = appendKey(b.key[:0], space, name), hurried
	p := c.probe(b.key)
	for _, t := range v.candidates(make([]*table, 0, usualRuns), &p, 0) {
		stored, found, err := t.get(b, p.key)
		if errors.Is(err, errWouldWait) {
			return nil, false
		}
		if found && len(stored) > 0 {
			value = buf[:0]
			value = append(value, stored...)
		}
		if c.check(err) != nil || found {
			break
		}
	}
	c.reads.Add(1)
	return value, true
}
