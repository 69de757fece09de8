package core

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/peerproto"
)

// controlEnv gives the control group its share of the network and the disk.
type controlEnv struct {
	disk             *nodeDisk
	send, sendDirect func(addr string, frame []byte)
	frame            []byte
	unsynced         []disk.Position
}

// Send implements control.Env.
func (e *controlEnv) Send(addr string, message []byte) { e.send(addr, e.frameOf(message)) }

// SendDirect implements control.Env.
func (e *controlEnv) SendDirect(addr string, message []byte) { e.sendDirect(addr, e.frameOf(message)) }

func (e *controlEnv) frameOf(message []byte) []byte {
	e.frame = append(append(e.frame[:0], peerproto.Control), message...)
	return e.frame
}

// Save implements control.Env.
func (e *controlEnv) Save(state []byte) {
	e.unsynced = append(e.unsynced, e.disk.save(recordControlState, state))
}

// synced returns how many saves have now become durable.
func (e *controlEnv) synced(through disk.Position) (n int) {
	for n < len(e.unsynced) && e.unsynced[n] <= through {
		n++
	}
	e.unsynced = e.unsynced[n:]
	return n
}

// SaveText implements control.Env.
func (e *controlEnv) SaveText(hash, text string) {
	e.disk.save(recordText, append(codec.Bytes(nil, hash), text...))
}

// DeleteText implements control.Env.
func (e *controlEnv) DeleteText(hash string) { e.disk.save(recordNoText, codec.Bytes(nil, hash)) }

// Texts implements control.Env.
func (e *controlEnv) Texts() (texts []string) {
	e.disk.gather()
	e.disk.Scan(ownSpace, textKey(""), func(key string, value []byte) bool {
		if key[0] != recordText {
			return false
		}
		texts = append(texts, string(value[1:]))
		return true
	})
	return texts
}
