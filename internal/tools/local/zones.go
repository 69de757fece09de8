package local

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
)

// KnowsZones reports whether the nodes were told their zones.
func (c *Cluster) KnowsZones() bool { return c.tellZones }

// takesZone reports whether a rove binary's nodes take --zone, which the first release's don't.
func takesZone(ctx context.Context, binary string) (bool, error) {
	help, err := exec.CommandContext(ctx, binary, "node", "--help").Output()
	if err != nil {
		return false, fmt.Errorf("ask %s for its flags: %w", binary, err)
	}
	return bytes.Contains(help, []byte("--zone=")), nil
}
