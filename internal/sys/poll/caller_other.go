//go:build !linux

package poll

import (
	"net"
	"time"
)

// StoppedWriting can't tell on this system.
func StoppedWriting(net.Conn) bool { return false }

// Delivered can't tell on this system.
func Delivered(net.Conn, time.Duration) bool { return false }

// BoundUnsent does nothing on this system.
func BoundUnsent(net.Conn, int) {}

// Quiet can't tell on this system.
func Quiet(net.Conn) time.Duration { return 0 }

// Quiet can't tell on this system.
func (*Conn) Quiet() time.Duration { return 0 }
