//go:build !linux

package poll

import (
	"net"
	"time"
)

// SilenceBeforeClose can't tell on this system.
func SilenceBeforeClose(net.Conn) time.Duration { return 0 }

// SilenceBeforeClose can't tell on this system.
func (*Conn) SilenceBeforeClose() time.Duration { return 0 }

// Delivered can't tell on this system, and takes it to be so.
func Delivered(net.Conn, time.Duration) bool { return true }

// unacknowledgedOn can't tell on this system.
func unacknowledgedOn(int) int { return 0 }

// BoundUnsent does nothing on this system.
func BoundUnsent(net.Conn, int) {}

// LastArrival can't tell on this system.
func LastArrival(net.Conn) time.Time { return time.Now() }

// LastArrival can't tell on this system.
func (*Conn) LastArrival() time.Time { return time.Now() }
