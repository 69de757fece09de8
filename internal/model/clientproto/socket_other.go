//go:build !linux

package clientproto

import "net"

func quiet(conn net.Conn) net.Conn { return conn }
