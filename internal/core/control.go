package core

import (
	"bytes"

	"rove.example/rove/internal/disk"
	"rove.example/rove/internal/wire"
)

// Where the control group's state lies in the tables.
const (
	controlSpace disk.Space = 0
	controlKey              = "control"
)

// controlEnv gives the control group its share of the network and the disk.
type controlEnv struct {
	disk     disk.Disk
	send     func(addr string, frame []byte)
	frame    []byte
	unsynced []disk.Position
}

// Send implements control.Env.
func (e *controlEnv) Send(addr string, message []byte) {
	e.frame = append(append(e.frame[:0], wire.Control), message...)
	e.send(addr, e.frame)
}

// Save implements control.Env.
func (e *controlEnv) Save(state []byte) {
	e.unsynced = append(e.unsynced, e.disk.Journal(append([]byte{wire.KindControlState}, state...)))
	e.replay(state)
}

func (e *controlEnv) replay(state []byte) { e.disk.Put(controlSpace, controlKey, bytes.Clone(state)) }

func (e *controlEnv) saved() []byte { return e.disk.Get(controlSpace, controlKey) }

// synced returns how many saves have now become durable.
func (e *controlEnv) synced(through disk.Position) (n int) {
	for n < len(e.unsynced) && e.unsynced[n] <= through {
		n++
	}
	e.unsynced = e.unsynced[n:]
	return n
}
