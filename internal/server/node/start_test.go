package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rove.example/rove/internal/server/access"
)

func TestANodeThatIsOpeningItsDiskLeavesNoCallerWaiting(t *testing.T) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dir, addr := t.TempDir(), free.Addr().String()
	format := filepath.Join(dir, "store", "FORMAT") // a pipe, whose reader waits as for a slow disk
	if err := errors.Join(free.Close(), os.Mkdir(filepath.Dir(format), 0o700), syscall.Mkfifo(format, 0o600)); err != nil {
		t.Fatal(err)
	}
	ended, opened := make(chan error, 1), make(chan *os.File, 1)
	go func() {
		seeds := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
		ended <- Run(t.Context(), Config{Name: "n1", Dir: dir, Listen: seeds[0], HTTP: addr, Seeds: seeds, Log: slog.New(slog.DiscardHandler)})
	}()
	go func() {
		pipe, _ := os.OpenFile(format, os.O_WRONLY, 0)
		opened <- pipe
	}()
	select {
	case err := <-ended:
		t.Fatalf("the node never read its format: %v", err)
	case pipe := <-opened:
		if _, err := net.Dial("tcp", addr); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a caller was not refused: %v", err)
		}
		if err := pipe.Close(); err != nil || <-ended == nil {
			t.Errorf("the node took an empty format (%v)", err)
		}
	}
}

func TestTokensTravelInTheClearOnlyIfTheOperatorSaysSo(t *testing.T) {
	guarded := access.Config{Token: access.Source{Value: "token"}, ClusterKey: access.Source{Value: "a key of sixteen characters"}}
	withTLS, plain := guarded, guarded
	withTLS.TLSCert, plain.PlainHTTP = "cert.pem", true
	for _, c := range []struct {
		addr    string
		access  access.Config
		refusal string
	}{
		{"0.0.0.0:7701", guarded, "ROVE_PLAIN_HTTP"},
		{":7701", guarded, "ROVE_PLAIN_HTTP"},
		{"0.0.0.0:7701", access.Config{PlainHTTP: true}, "ROVE_TOKEN"},
		{"0.0.0.0:7701", withTLS, "<nil>"},
		{"0.0.0.0:7701", plain, "<nil>"},
		{"127.0.0.1:7701", guarded, "<nil>"},
	} {
		if _, err := (&Config{HTTP: c.addr, Access: c.access}).httpAddress(); !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s with %+v: got %v, want %s", c.addr, c.access, err, c.refusal)
		}
	}
}
