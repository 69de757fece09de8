package local

import "syscall"

// ProcessAttributes keeps the terminal's Ctrl-C from a child, and has the
// kernel kill the child when its parent dies, even if the child is paused.
func ProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
