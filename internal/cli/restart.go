package cli

import (
	"fmt"
	"syscall"
)

// restartSignal asks a node to stop for a restart.
const restartSignal = syscall.SIGUSR1

// RestartCmd is `rove restart`.
type RestartCmd struct {
	PID int `arg:"" name:"pid" help:"The process id of a node on this machine."`
}

// Help is the long part of the command's help.
func (*RestartCmd) Help() string {
	return "This sends SIGUSR1, for images that have no kill command. The node moves its homes and exits, and its supervisor starts it again. " +
		"The cluster waits five minutes for it, and copies nothing."
}

// Run signals the node.
func (c *RestartCmd) Run() error {
	if c.PID < 1 { // the others name whole groups of processes
		return fmt.Errorf("%d is not a process id", c.PID)
	}
	if err := syscall.Kill(c.PID, restartSignal); err != nil {
		return fmt.Errorf("signal process %d: %w", c.PID, err)
	}
	return nil
}
