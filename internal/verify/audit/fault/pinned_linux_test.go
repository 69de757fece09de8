package fault

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// A container that starts meanwhile gets a copy of every mount, and so keeps the dead file system.
func TestPowerComesBackWhileAnotherNamespaceHasTheMount(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk")
	v, err := NewVolume(dir)
	if errors.Is(err, ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	container := exec.Command("sleep", "60")
	container.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := container.Start(); err != nil {
		t.Skip(err)
	}
	defer func() { _, _ = container.Process.Kill(), container.Wait() }()
	if err := errors.Join(v.CutPower(), v.PowerOn(), os.WriteFile(filepath.Join(dir, "file"), nil, 0o600)); err != nil {
		t.Error(err)
	}
}
