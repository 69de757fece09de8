//go:build !linux

package local

import "syscall"

// ProcessAttributes keeps the terminal's Ctrl-C from a child.
func ProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
