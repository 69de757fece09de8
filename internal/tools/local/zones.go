package local

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
)

// knowsZones reports whether a rove binary's nodes take --zone, which the first release's don't.
func knowsZones(ctx context.Context, binary string) (bool, error) {
	help, err := exec.CommandContext(ctx, binary, "node", "--help").Output()
	if err != nil {
		return false, fmt.Errorf("ask %s for its flags: %w", binary, err)
	}
	return bytes.Contains(help, []byte("--zone=")), nil
}
