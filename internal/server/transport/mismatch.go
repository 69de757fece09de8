package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// mismatchLasts is how long a mismatch counts. A node that looks for its cluster dials again well within that.
const mismatchLasts = 3 * mismatchBackoff

// mismatchError says that the other end is there, but is not a peer that this node can talk to.
type mismatchError string

func (e mismatchError) Error() string { return string(e) }

// mismatch is a handshake that met a node of another release, or with another key.
type mismatch struct {
	at    time.Time
	addr  string
	cause error
}

func (m *mismatch) recent() bool { return m != nil && time.Since(m.at) < mismatchLasts }

type mismatches struct {
	latest  atomic.Pointer[mismatch]
	dialled sync.Map // the latest with each node that this one has dialled, by address
}

// Mismatch says why a peer that this node has lately dialled, or been dialled by, can't be talked to, or "".
func (t *Transport) Mismatch() string {
	if m := t.mismatches.latest.Load(); m.recent() {
		return fmt.Sprintf("this node can't talk to %s: %v", m.addr, m.cause)
	}
	return ""
}

// Refuses says why a node that has lately answered at addr can't be talked to, or returns nil.
func (t *Transport) Refuses(addr string) error {
	if m, found := t.mismatches.dialled.Load(addr); found && m.(*mismatch).recent() {
		return m.(*mismatch).cause
	}
	return nil
}

func (t *Transport) noteMismatch(addr string, err error) {
	t.mismatches.latest.Store(&mismatch{time.Now(), addr, err})
}

// noteRefusal is noteMismatch for an address that was dialled.
func (t *Transport) noteRefusal(addr string, err error) {
	if t.noteMismatch(addr, err); isRefusal(err) {
		t.mismatches.dialled.Store(addr, &mismatch{time.Now(), addr, err})
	}
}

// isRefusal reports whether a handshake has failed with a node of rove.
func isRefusal(err error) bool {
	return errors.As(err, new(mismatchError)) && !errors.Is(err, errNotRove)
}
