package ring

import (
	"bufio"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// isTrusted reports whether a port's directory is root's, this user's, or that of whoever listens there. Its owner can read all its rings.
func isTrusted(directory fs.FileInfo, port string) bool {
	owner := int(directory.Sys().(*syscall.Stat_t).Uid)
	if owner == 0 || owner == os.Geteuid() {
		return true
	}
	users := append(listenersIn("/proc/self/net/tcp", port), listenersIn("/proc/self/net/tcp6", port)...)
	for _, user := range users {
		if user != strconv.Itoa(owner) {
			return false
		}
	}
	return len(users) > 0
}

// listenersIn returns the user of each socket that listens on a port. The kernel's table has those that listen first.
func listenersIn(table, port string) (users []string) {
	f, err := os.Open(table)
	if err != nil {
		return nil
	}
	defer f.Close()
	const local, state, user, listening = 1, 3, 7, "0A"
	number, _ := strconv.Atoi(port) // nothing listens on 0
	lines := bufio.NewScanner(f)
	for lines.Scan(); lines.Scan(); {
		columns := strings.Fields(lines.Text())
		if len(columns) <= user || columns[state] != listening {
			break
		}
		if strings.HasSuffix(columns[local], fmt.Sprintf(":%04X", number)) {
			users = append(users, columns[user])
		}
	}
	return users
}
