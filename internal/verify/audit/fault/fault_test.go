package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, ErrUnsupported) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns a network, and the two ends of a connection that its node a has dialled to its node b.
func connect(t *testing.T) (network *Network, a, b net.Conn) {
	network, err := NewNetwork(func() map[string]int { return map[string]int{"a": os.Getpid()} })
	must(t, err)
	t.Cleanup(network.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	addr, err := network.Front("b", listener.Addr().String())
	must(t, err)
	a, err = net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { a.Close() })
	b, err = listener.Accept()
	must(t, err)
	t.Cleanup(func() { b.Close() })
	return network, a, b
}

func passes(t *testing.T, from, to net.Conn, patience time.Duration) bool {
	_, err := from.Write([]byte{1})
	must(t, err)
	must(t, to.SetReadDeadline(time.Now().Add(patience)))
	_, err = io.ReadFull(to, make([]byte, 1))
	return err == nil
}

func TestOneWayCutHoldsOneDirectionUntilHealed(t *testing.T) {
	network, a, b := connect(t)
	network.Cut("a", true, false)
	if passes(t, a, b, 200*time.Millisecond) {
		t.Error("b heard a, which is muted")
	}
	if !passes(t, b, a, time.Minute) {
		t.Error("a did not hear b")
	}
	network.Heal("a")
	if !passes(t, a, b, time.Minute) {
		t.Error("b did not hear a after healing")
	}
}

func newVolume(t *testing.T) (*Volume, string) {
	dir := filepath.Join(t.TempDir(), "disk")
	volume, err := NewVolume(dir)
	must(t, err)
	t.Cleanup(func() { must(t, volume.Close()) })
	return volume, dir
}

func TestPowerCutLosesOnlyUnsyncedWrites(t *testing.T) {
	volume, dir := newVolume(t)
	file, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	_, err = file.WriteString("synced")
	must(t, errors.Join(err, file.Sync()))
	_, err = file.WriteString(" and not")
	must(t, errors.Join(err, file.Close()))
	must(t, volume.CutPower())
	must(t, volume.PowerOn())
	if got, _ := os.ReadFile(file.Name()); string(got) != "synced" {
		t.Errorf("after the power cut the file holds %q", got)
	}
}

func TestFullVolumeRefusesWrites(t *testing.T) {
	volume, dir := newVolume(t)
	write := func() error { return os.WriteFile(filepath.Join(dir, "f"), make([]byte, 64<<10), 0o600) }
	must(t, volume.Fill())
	if err := write(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to the full volume gave %v", err)
	}
	must(t, volume.Free())
	must(t, write())
}

func TestFrozenVolumeHoldsWrites(t *testing.T) {
	volume, dir := newVolume(t)
	must(t, volume.Freeze())
	done := make(chan error, 1)
	go func() { done <- os.WriteFile(filepath.Join(dir, "f"), nil, 0o600) }()
	time.Sleep(200 * time.Millisecond)
	early := len(done) > 0
	must(t, volume.Thaw())
	must(t, <-done)
	if early {
		t.Error("a write ended while the volume was frozen")
	}
}
