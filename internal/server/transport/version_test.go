package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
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
	n, old := start(t, Config{Format: cluster.Format, AnswerOlder: sayUpgrade}), start(t, Config{})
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

func sayUpgrade(context.Context, []byte, bool) []byte { return []byte("upgrade") }

func TestAnOlderNodeThatIsOnlyCalledIsDismissed(t *testing.T) {
	n := start(t, Config{Format: cluster.Format, AnswerOlder: sayUpgrade})
	old, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer old.Close()
	var told atomic.Bool
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			go func() {
				defer conn.Close()
				fmt.Fprintf(conn, "%s%c\x00", magic, cluster.OldestFormat)
				_ = writeHello(conn, hello{incarnation: 1, addr: old.Addr().String()}) // it may have been refused already
				if got, _ := io.ReadAll(conn); strings.HasSuffix(string(got), "upgrade") && got[len(magic)] == version {
					told.Store(true)
				}
			}()
		}
	}()
	eventually(t, "it is told to upgrade", func() bool {
		n.Send(old.Addr().String(), []byte("anything"))
		return told.Load()
	})
}
