package fault

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestDegradedLinkDelaysBytesAndKeepsTheirOrder(t *testing.T) {
	for link, least := range map[Link]time.Duration{{Delay: 50 * time.Millisecond}: 50 * time.Millisecond, {Loss: 1}: retransmission} {
		network, a, b := connect(t)
		network.Degrade("a", link)
		began, sent := time.Now(), []byte("in order")
		for i := range sent {
			_, err := a.Write(sent[i : i+1])
			must(t, err)
		}
		must(t, a.Close())
		got, err := io.ReadAll(b)
		must(t, err)
		if took := time.Since(began); !bytes.Equal(got, sent) || took < least {
			t.Errorf("%+v gave %q after %v", link, got, took)
		}
	}
}

func TestSeparatedNodesWaitHalfTheirRoundTripEachWay(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	network, a, b := connect(t)
	network.Separate("b", "a", roundTrip)
	for _, ends := range [][2]net.Conn{{a, b}, {b, a}} {
		began := time.Now()
		if passed := passes(t, ends[0], ends[1], time.Minute); !passed || time.Since(began) < roundTrip/2 {
			t.Errorf("a byte passed: %v, after %v", passed, time.Since(began))
		}
	}
}

func TestIsolatedNodesReachOnlyEachOther(t *testing.T) {
	network, a, b := connect(t)
	network.Isolate("a", "b")
	if !passes(t, a, b, time.Minute) {
		t.Error("b did not hear a, on its own side")
	}
	network.Isolate("a", "c")
	if passes(t, a, b, 100*time.Millisecond) || passes(t, b, a, 100*time.Millisecond) {
		t.Error("a byte crossed the cut")
	}
	network.Isolate()
	if !passes(t, a, b, time.Minute) {
		t.Error("b did not hear a after healing")
	}
}

func TestThrottledVolumeSlowsSyncs(t *testing.T) {
	volume, dir := newVolume(t)
	writer := exec.Command("dd", "of="+filepath.Join(dir, "f"), "bs=4096", "iflag=fullblock", "oflag=dsync")
	input, err := writer.StdinPipe()
	must(t, err)
	must(t, writer.Start())
	t.Cleanup(func() { _, _ = input.Close(), writer.Wait() })
	must(t, volume.Throttle(writer.Process.Pid, 20))
	began := time.Now()
	_, err = input.Write(make([]byte, 15*4096))
	must(t, errors.Join(err, input.Close(), writer.Wait()))
	if took := time.Since(began); took < 500*time.Millisecond {
		t.Errorf("15 synced writes at 20 a second took %v", took)
	}
}
