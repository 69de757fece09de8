package ring

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// So it is under systemd's ProcSubset=pid.
func TestAListenerIsFoundWhereProcHasOnlyProcesses(t *testing.T) {
	t.Parallel()
	const inside = "ROVE_TEST_PROC_SUBSET"
	if os.Getenv(inside) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if out, err := child.CombinedOutput(); child.ProcessState == nil {
			t.Skip("only root can have mounts of its own: ", err)
		} else if err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	const listener, user = 61001, 0
	dir := t.TempDir()
	if syscall.Mount("proc", "/proc", "proc", 0, "subset=pid") != nil || os.Chown(dir, listener, -1) != nil || syscall.Seteuid(listener) != nil {
		t.Skip("this machine has no such mount, or no other user")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if undone := syscall.Seteuid(user); err != nil || undone != nil {
		t.Fatal(err, undone)
	}
	defer l.Close()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	if info, err := os.Stat(dir); err != nil || !isTrusted(info, port) {
		t.Error("the listener's directory is not trusted", err)
	}
}
