package transport

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestAFinalizedUpgradeShutsOutOnlyTheOlderRelease(t *testing.T) {
	n := start(t, Config{})
	dialAsOld := func() net.Conn {
		conn, err := net.Dial("tcp", n.Addr())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "%s%c\x00", magic, cluster.PreviousFormat)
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
