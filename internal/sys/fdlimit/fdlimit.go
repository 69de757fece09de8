// Package fdlimit shares a process's file descriptors out, so that connections never take those that files need.
//
// Nothing is counted. The kernel always gives the lowest free number, so a connection that gets
// a number at or past its ceiling shows that all below are in use. The numbers past every ceiling stay free for files.
package fdlimit

import (
	"errors"
	"syscall"
)

// Least is the lowest limit that leaves a node enough for its files.
const Least = 512

// ErrFull refuses a connection whose descriptor is past its ceiling.
var ErrFull = errors.New("too many connections are open: raise the limit on open files")

// Shares is how a limit is divided.
type Shares struct {
	Limit int
	// Lasting is the ceiling of callers that stay connected, and Callers that of those who make one call.
	Lasting, Callers Ceiling
	Peers            Ceiling
	// Tables is how many of its tables the store may keep open.
	Tables int
}

// OfProcess divides this process's limit, which Go has raised as far as it may.
func OfProcess() Shares {
	const most = 120_000 // connections take memory too
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		limit.Cur = Least
	}
	n := int(min(limit.Cur, most))
	return Shares{Limit: n, Lasting: Ceiling(n / 2), Callers: Ceiling(n/2 + n/8), Peers: Ceiling(n - n/4), Tables: n / 8}
}

// ForRings returns the present limit, the ceiling of a ring that stays open, and that of one that is open for a turn.
func ForRings() (limit, lasting, brief int) {
	s := OfProcess()
	return s.Limit, int(s.Lasting), int(s.Peers)
}

// Ceiling is the first descriptor that a kind of connection may not have. The zero value allows all.
type Ceiling int

// Allows reports whether a descriptor is below the ceiling.
func (c Ceiling) Allows(fd int) bool { return c == 0 || fd < int(c) }

// Admits is Allows for a connection's descriptor.
func (c Ceiling) Admits(conn syscall.Conn) bool {
	raw, err := conn.SyscallConn()
	allowed := false
	if err == nil {
		err = raw.Control(func(fd uintptr) { allowed = c.Allows(int(fd)) })
	}
	return err == nil && allowed
}
