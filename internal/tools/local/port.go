package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
)

// Ports are drawn from below the range that systems give to outgoing
// connections and to listeners on port 0, so neither takes one while its node is down.
const (
	lowestPort  = 12000
	highestPort = 32000
)

// port is a TCP port that no other local cluster will choose. The claim is a
// UDP socket with the same number: it leaves TCP free, and ends with this process.
type port struct {
	addr  string
	claim net.PacketConn
}

func (p port) release() { p.claim.Close() }

func reservePort(number int) (port, error) {
	addr := fmt.Sprintf("127.0.0.1:%d", number)
	claim, err := net.ListenPacket("udp", addr)
	if err == nil {
		var trial net.Listener
		if trial, err = net.Listen("tcp", addr); err == nil {
			return port{addr, claim}, trial.Close()
		}
		claim.Close()
	}
	return port{}, fmt.Errorf("port %d is not free (--port chooses others): %w", number, err)
}

var errHasRings = errors.New("an earlier program has left rings for the port")

// reserveUnused refuses a port whose node would deliver the events of a program that never meant it.
func reserveUnused(number int) (port, error) {
	for _, pattern := range [...]string{"/dev/shm/rove-*-%d/*.ring", "/dev/shm/rove-*-%d.*.ring"} { // as in docs/reference/ring.md
		if left, _ := filepath.Glob(fmt.Sprintf(pattern, number)); len(left) > 0 { // the pattern is good
			return port{}, errHasRings
		}
	}
	return reservePort(number)
}

func reserveAny() (p port, err error) {
	for range 200 {
		if p, err = reserveUnused(lowestPort + rand.IntN(highestPort-lowestPort)); err == nil {
			break
		}
	}
	return p, err
}
