package local

import "syscall"

// processAttributes keeps the terminal's Ctrl-C from the node, and has the
// kernel kill the node when its parent dies, even if the node is paused.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
