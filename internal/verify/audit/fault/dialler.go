package fault

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// dialler names the process that holds the other end of an accepted loopback
// connection, or returns "" if it is none of those given.
func dialler(conn net.Conn, processes map[string]int) string {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port)
	if err != nil {
		return ""
	}
	for name, pid := range processes {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, link := range links {
			if target, _ := os.Readlink(link); target == "socket:["+inode+"]" {
				return name
			}
		}
	}
	return ""
}

// socketInode finds a connection by its two ports in the kernel's table.
func socketInode(localPort, remotePort int) (string, error) {
	table, err := os.Open("/proc/net/tcp")
	if err != nil {
		return "", fmt.Errorf("%w: cutting the network needs Linux's /proc: %w", ErrUnsupported, err)
	}
	defer table.Close()
	local, remote := fmt.Sprintf(":%04X", localPort), fmt.Sprintf(":%04X", remotePort)
	for lines := bufio.NewScanner(table); lines.Scan(); {
		f := strings.Fields(lines.Text())
		if len(f) > 9 && strings.HasSuffix(f[1], local) && strings.HasSuffix(f[2], remote) && f[9] != "0" {
			return f[9], nil
		}
	}
	return "", os.ErrNotExist
}
