package transport

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/known"
)

func TestAFinalizedUpgradeShutsOutOnlyTheOlderRelease(t *testing.T) {
	n := start(t, Config{})
	dialAsOld := func() net.Conn {
		conn, err := net.Dial("tcp", n.Addr())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "%s%c\x00", magic, cluster.OldestFormat)
		_ = writeHello(conn, hello{incarnation: 1, addr: "old", dialled: "alias"}) // it may have been refused already
		_ = conn.SetDeadline(time.Now().Add(patience))
		return conn
	}
	early := dialAsOld()
	eventually(t, "the old node has a link", func() bool { return n.Stats().Connections == 1 })
	n.UseFormat(cluster.Format)
	if _, err := io.ReadAll(early); err != nil && !hungUp(err) {
		t.Errorf("its link stays: %v", err)
	}
	dialAsOld()
	eventually(t, "it is refused", func() bool { return n.logLines("the upgrade was finalized") > 0 && n.Mismatch() != "" })
	pass(t, start(t, Config{}), n, "from a new node that has yet to hear of it")
}

func TestAnOlderCallerIsDismissedUnlessItsLinkHasJustBeenClosed(t *testing.T) {
	n, old := start(t, Config{Format: cluster.Format, Dismissal: func() []byte { return []byte("upgrade") }}), start(t, Config{})
	isDismissed := func() bool {
		conn, err := net.Dial("tcp", n.Addr())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "%s%c\x00", magic, cluster.OldestFormat)
		_ = writeHello(conn, hello{incarnation: 1, addr: old.Addr(), dialled: n.Addr()}) // it may have been refused already
		got, _ := io.ReadAll(conn)
		return strings.HasSuffix(string(got), "upgrade")
	}
	if !isDismissed() || n.Stats().Connections != 0 {
		t.Error("it was not dismissed, or has a link")
	}
	n.shutOutAt.Store(new(time.Now().Add(time.Hour)))
	if isDismissed() {
		t.Error("it was dismissed for dialling again")
	}
}

func TestAnOlderNodeThatIsOnlyCalledIsDismissed(t *testing.T) {
	n := start(t, Config{Format: cluster.Format, Dismissal: func() []byte { return []byte("upgrade") }})
	old, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer old.Close()
	go n.Probe(t.Context(), old.Addr().String())
	conn, err := old.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "%s%c\x00", magic, cluster.OldestFormat)
	_ = writeHello(conn, hello{incarnation: 1, addr: old.Addr().String()}) // it may have been refused already
	if got, _ := io.ReadAll(conn); !strings.HasSuffix(string(got), "upgrade") {
		err = fmt.Errorf("it is told only %q", got)
	}
	known.Bug(t, err, "it is told only")
}
