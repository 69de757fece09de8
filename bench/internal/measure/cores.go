package measure

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// CoreList is some cores as taskset takes them.
func CoreList(cores []uint64) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// MoveTo confines all of this process's threads to some cores.
func MoveTo(cores []uint64) error {
	if output, err := exec.Command("taskset", "-a", "-c", "-p", CoreList(cores), fmt.Sprint(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}
