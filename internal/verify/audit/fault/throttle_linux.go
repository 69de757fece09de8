package fault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// The roots of the two versions of control groups.
const (
	groupsV1 = "/sys/fs/cgroup/blkio"
	groupsV2 = "/sys/fs/cgroup"
)

// Throttle limits a process to so many reads, and as many writes, a second on this volume. Zero lifts the limit.
// The process moves to a control group of the volume's own, and must have ended before Close.
func (v *Volume) Throttle(pid, operations int) error {
	if v.root == nil {
		return fmt.Errorf("%s is not mounted", v.mount)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(v.root.Fd()), &stat); err != nil {
		return err
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	root, settings := throttleSettings(device, operations)
	if v.group == "" {
		group, err := os.MkdirTemp(root, "rove-disk-")
		if err != nil {
			return fmt.Errorf("%w: a slow disk needs a control group: %w", ErrUnsupported, err)
		}
		v.group = group
	}
	settings["cgroup.procs"] = strconv.Itoa(pid)
	for file, value := range settings {
		if err := os.WriteFile(filepath.Join(v.group, file), []byte(value), 0); err != nil {
			return fmt.Errorf("%w: a slow disk needs the kernel's I/O throttle: %w", ErrUnsupported, err)
		}
	}
	return nil
}

// throttleSettings returns where this machine keeps its control groups, and what to write to which of a group's files.
func throttleSettings(device string, operations int) (root string, settings map[string]string) {
	limit := strconv.Itoa(operations)
	if _, err := os.Stat(groupsV1); err == nil {
		return groupsV1, map[string]string{
			"blkio.throttle.read_iops_device":  device + " " + limit,
			"blkio.throttle.write_iops_device": device + " " + limit,
		}
	}
	if operations == 0 {
		limit = "max"
	}
	return groupsV2, map[string]string{"io.max": device + " riops=" + limit + " wiops=" + limit}
}

func (v *Volume) removeGroup() error {
	if v.group == "" {
		return nil
	}
	if err := os.Remove(v.group); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
