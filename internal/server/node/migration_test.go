package node

import (
	"archive/zip"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
)

// Release 5a0151f3 has moved the filter of a client of bb9736ec to the shards. In the second case an operator has ended it just before
// the nodes were killed, so the disk has that entry, and no word that it is committed. The node is told to stop as soon as it waits for the others.
func TestANodeRefusesAnUnsplitFilterUntilItHasEnded(t *testing.T) {
	archive, err := zip.OpenReader("testdata/unsplit-filter.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for state, want := range map[string]string{"in-force": "run `rove end-filter ef319ead`", "ended": "the node had not joined"} {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		data, err := fs.Sub(archive, state)
		dir, seeds := t.TempDir(), []string{free.Addr().String(), "127.0.0.1:2", "127.0.0.1:3"}
		if err := errors.Join(err, os.CopyFS(dir, data), free.Close()); err != nil {
			t.Fatal(err)
		}
		err = Run(stopped, Config{Name: "n2", Dir: dir, Listen: seeds[0], HTTP: "127.0.0.1:0", Seeds: seeds, Log: slog.New(slog.DiscardHandler)})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", state, err)
		}
	}
}
