package poll

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// control runs a function on the descriptor under a stream, if it has one.
func control(stream net.Conn, do func(fd int)) {
	if released, ok := stream.(*Released); ok {
		stream = released.Conn
	}
	socket, _, err := socketUnder(stream)
	if err != nil {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) }) // it fails only for a closed connection
	}
}

// shows reports whether a socket has one of some events, or an error.
func shows(fd int, events int16) bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
		if err != unix.EINTR {
			return n > 0
		}
	}
}

// SilenceBeforeClose is how long this end had sent nothing when the last data came, if the other end has closed since. Otherwise it is 0.
func SilenceBeforeClose(stream net.Conn) (silence time.Duration) {
	control(stream, func(fd int) { silence = silenceBeforeCloseOn(fd) })
	return silence
}

// SilenceBeforeClose is as for a stream. It means nothing once the connection is closed.
func (c *Conn) SilenceBeforeClose() time.Duration { return silenceBeforeCloseOn(c.fd) }

func silenceBeforeCloseOn(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State == unix.BPF_TCP_ESTABLISHED {
		return 0
	}
	return max(time.Duration(info.Last_data_sent)-time.Duration(info.Last_data_recv), 0) * time.Millisecond
}

// Delivered waits until the other end has taken all that was written. One that has closed the connection answers with a reset.
func Delivered(stream net.Conn, timeout time.Duration) (delivered bool) {
	control(stream, func(fd int) {
		for end := time.Now().Add(timeout); time.Now().Before(end); time.Sleep(time.Millisecond) {
			unacknowledged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			if err != nil || shows(fd, 0) {
				return
			}
			if delivered = unacknowledged == 0; delivered {
				return
			}
		}
	})
	return delivered
}

// unacknowledgedOn is the number of bytes that the kernel has taken for a socket, and the other end has not.
func unacknowledgedOn(fd int) int {
	var bytes int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&bytes))) // a broken connection has none
	return int(bytes)
}

// BoundUnsent makes the kernel hold only about so many bytes that it can't send yet. A writer then waits
// for that much to be read, and not for a third of a buffer of megabytes.
func BoundUnsent(stream net.Conn, bytes int) {
	control(stream, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) }) // every kernel since 3.12 has it
}

// LastArrival returns when data last arrived on a stream, whether or not it was read. It is now if that is not known.
func LastArrival(stream net.Conn) time.Time {
	at := time.Now()
	control(stream, func(fd int) { at = lastArrivalOn(fd) })
	return at
}

// LastArrival is as for a stream. It may be called from any goroutine, and means nothing once the connection is closed.
func (c *Conn) LastArrival() time.Time { return lastArrivalOn(c.fd) }

// lastArrivalOn asks again if the process was held up while it asked, since the kernel answers with an age.
func lastArrivalOn(fd int) (at time.Time) {
	const tries, prompt = 3, 10 * time.Millisecond
	for range tries {
		before, quiet, after := time.Now(), quietOn(fd), time.Now()
		if at = after.Add(-quiet); after.Sub(before) < prompt {
			break
		}
	}
	return at
}

func quietOn(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
