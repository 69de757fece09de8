package streamtest

import (
	"errors"
	"net"
	"os"
	"syscall"
)

// Pair returns the two ends of a pair of Unix sockets.
func Pair() (a, b *net.UnixConn, _ error) {
	syscall.ForkLock.RLock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	first, second := os.NewFile(uintptr(fds[0]), "pair"), os.NewFile(uintptr(fds[1]), "pair")
	defer first.Close()
	defer second.Close()
	one, err := net.FileConn(first)
	if err != nil {
		return nil, nil, err
	}
	other, err := net.FileConn(second)
	if err != nil {
		return nil, nil, errors.Join(err, one.Close())
	}
	return one.(*net.UnixConn), other.(*net.UnixConn), nil
}
