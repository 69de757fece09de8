//go:build !linux

package local

import "syscall"

// processAttributes keeps the terminal's Ctrl-C from the node.
func processAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
