// Package aged keeps the disks of a cluster that holds many ended parcels, so that it is filled once and started often.
package aged

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"rove.example/rove/internal/tools/local"
)

// Nodes is the size of an aged cluster.
const Nodes = 5

// Key is one of the parcels that every aged cluster holds.
const Key = "aged0-P1"

// nodeArgs keep the parcels however long the image lies unused, and keep its raw events small.
var nodeArgs = []string{"--retain=8760h", "--retain-idle=8760h", "--trace-size=64MiB"}

// Image is the disks of a stopped cluster. They name its peer ports, so only one copy can run at a time.
type Image struct {
	Parcels  int64 `json:"parcels"`
	PeerPort int   `json:"peer_port"`

	dir  string
	lock *os.File
}

// Open returns the image of a size from a cache folder. If there is none, the binary makes it:
// give the oldest that is to open it. Open waits for any other user of the image to Close it.
func Open(ctx context.Context, cache, binary string, parcels int64) (*Image, error) {
	m := &Image{dir: filepath.Join(cache, strconv.FormatInt(parcels, 10))}
	if err := m.acquire(ctx); err != nil {
		return nil, fmt.Errorf("lock the aged cluster: %w", err)
	}
	text, err := os.ReadFile(m.manifest())
	if err == nil {
		err = json.Unmarshal(text, m)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = m.make(ctx, binary, parcels)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the aged cluster in %s: %w", m.dir, err), m.Close())
	}
	return m, nil
}

// Close lets others use the image.
func (m *Image) Close() error { return m.lock.Close() }

func (m *Image) manifest() string { return filepath.Join(m.dir, "image.json") }

func (m *Image) acquire(ctx context.Context) (err error) {
	if err := os.MkdirAll(filepath.Dir(m.dir), 0o700); err != nil {
		return err
	}
	m.lock, err = os.Create(m.dir + ".lock")
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		err = syscall.Flock(int(m.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return errors.Join(ctx.Err(), m.Close())
}

// make fills a new cluster. The manifest comes last, so an unfinished image is made again.
func (m *Image) make(ctx context.Context, binary string, parcels int64) error {
	if err := os.RemoveAll(m.dir); err != nil {
		return err
	}
	m.PeerPort = 10000 + Nodes*rand.IntN(400) // below the ports that local chooses
	cluster, err := local.Start(ctx, local.Options{Binary: binary, Dir: m.dir, Nodes: Nodes, PeerPort: m.PeerPort, Args: nodeArgs})
	if err != nil {
		return err
	}
	defer cluster.Close()
	m.Parcels, err = Fill(ctx, cluster, parcels)
	if err != nil {
		return err
	}
	if err := errors.Join(Settle(ctx, cluster), cluster.Close()); err != nil {
		return err
	}
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return os.WriteFile(m.manifest(), text, 0o600)
}

// Restore copies the disks to o.Dir, which must be on the cache's file system, and makes o describe that cluster.
// Tables never change once written, so they are linked, which takes no time or room.
func (m *Image) Restore(o *local.Options) error {
	o.Nodes, o.PeerPort, o.Args = Nodes, m.PeerPort, slices.Concat(nodeArgs, o.Args)
	return filepath.WalkDir(m.dir, func(from string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		to := filepath.Join(o.Dir, from[len(m.dir):])
		switch {
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case filepath.Dir(from) == m.dir: // the manifest and the nodes' logs
			return nil
		case filepath.Ext(from) == ".rows", filepath.Ext(from) == ".sst":
			return os.Link(from, to)
		}
		return copyFile(from, to)
	})
}

// copyFile syncs the copy, so that writing it back doesn't disturb what is measured next.
func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}
