// Package migrate brings the store of any release forward, to a format that the other packages read.
//
// It never changes the old store. It builds a new one in a directory inside that, where each format's step rewrites
// what it must, and then one rename puts the new store in force. So whenever the power is cut, either the old release
// can open the disk as it left it, or this one opens the whole new store. See journal/one-home-for-old-formats.md.
//
// The steps have their own copies of the numbers and encodings that they need, which never change.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// The names in a store's directory.
const (
	formatName, nextFormatName = "FORMAT", "FORMAT.next"
	lockName                   = "LOCK"
	walName, tablesName        = "journal", "tables"
	// stagedName is the directory of the new store.
	stagedName = "next"
)

// inStaged is what FORMAT says once the new store is in force, until a start has moved its files up. Every release refuses it.
const inStaged = "rove store in next\n"

func formatText(format int) string { return fmt.Sprintf("rove store %d\n", format) }

// Options configures a migration.
type Options struct {
	// FamilyOf is that of store.Options.
	FamilyOf func(disk.Space) disk.Family
	// Log is told the progress, if it is set.
	Log *slog.Logger

	fs vfs.FS
}

// Migration is a store that is ready to be opened.
type Migration struct {
	// Dir is the directory to open.
	Dir string

	Options
	home    directory
	lock    io.Closer
	pending bool
}

// Prepare makes the store in a directory ready, if it has one. Close must follow, after the store's.
func Prepare(ctx context.Context, dir string, o Options) (*Migration, error) {
	o.fs, o.Log = cmp.Or(o.fs, vfs.Default), cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	m := &Migration{Dir: dir, Options: o, home: directory{o.fs, dir}}
	if _, err := o.fs.Stat(m.home.file(formatName)); errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	var err error
	if m.lock, err = o.fs.Lock(m.home.file(lockName)); err != nil {
		return nil, fmt.Errorf("can't lock %s (is another node using this directory?): %w", m.home.file(lockName), err)
	}
	if err = m.prepare(ctx); err == nil && m.pending {
		return m, nil
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	if err = errors.Join(err, m.Close()); err != nil {
		return nil, fmt.Errorf("migrate the store in %s: %w", dir, err)
	}
	return m, nil
}

func (m *Migration) prepare(ctx context.Context) error {
	text, err := m.home.read(formatName)
	if err != nil {
		return err
	} else if string(text) == inStaged {
		return m.moveUp()
	}
	if err := m.fs.RemoveAll(m.staged().path); err != nil {
		return err
	}
	marked, oldest, err := m.formats(string(text))
	if err != nil || min(marked, oldest) >= cluster.OldestFormat {
		return err
	}
	began := time.Now()
	m.Log.Info("migrating the disk, which stays as it is until that is done", "from_format", marked, "to_format", max(marked, cluster.OldestFormat))
	m.pending = true
	if err := m.stage(ctx, marked, oldest); err != nil {
		return err
	}
	m.Log.Info("the migrated store is ready", "took", time.Since(began).Round(time.Millisecond).String())
	if marked < cluster.OldestFormat {
		m.Dir = m.staged().path
		return nil
	}
	if err := m.Commit(); err != nil { // the disk's own release reads the result
		return err
	}
	return m.moveUp()
}

// formats returns the one that a store is marked with, and the oldest that it may hold anything of. Formats 4 and 5 took over Pebble's
// tables in the background, and had rewritten all else before those were gone. So the steps up to format 4 leave alone what is newer.
// A mark that is unknown here is left to the store to refuse.
func (m *Migration) formats(text string) (marked, oldest int, err error) {
	marked = 1 // a power cut can empty the mark of a fresh copy
	for text != "" && text != formatText(marked) {
		if marked++; marked > cluster.Format {
			return marked, marked, nil
		}
	}
	names, err := m.fs.List(m.home.file(tablesName))
	if slices.ContainsFunc(names, isPebbles) {
		return marked, 1, err
	}
	return marked, max(marked, 4), err
}

func (m *Migration) staged() directory { return m.home.sub(stagedName) }

// Pending reports whether Dir is a new store that is not in force yet. Until then, the old release can have the disk back.
func (m *Migration) Pending() bool { return m.pending }

// Commit puts the new store in force, and deletes the old one. The new one may be open.
func (m *Migration) Commit() error {
	if !m.pending {
		return nil
	}
	if err := m.home.write(nextFormatName, []byte(inStaged)); err != nil {
		return err
	}
	m.pending = false // even if the rename fails, it may yet take effect
	if err := m.home.moveIn(m.home.file(nextFormatName), formatName); err != nil {
		return err
	}
	for _, name := range slices.Concat([]string{walName, tablesName}, hotNames, leftovers) {
		if err := m.fs.RemoveAll(m.home.file(name)); err != nil {
			return err
		}
	}
	return m.home.sync()
}

// leftovers are the tables that formats 1 to 3 may have been writing when their process was killed.
var leftovers = []string{"checkpoint.sst", "filler.sst"}

// moveUp gives the files of a new store that is in force their usual places. Its FORMAT goes last, so a start after a crash goes on with this.
func (m *Migration) moveUp() error {
	names, err := m.fs.List(m.staged().path)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(leftovers, names) {
		if name == lockName || name == formatName {
			continue
		}
		if err = m.fs.RemoveAll(m.home.file(name)); err == nil && slices.Contains(names, name) {
			err = m.home.moveIn(m.staged().file(name), name)
		}
		if err != nil {
			return err
		}
	}
	if err := m.home.moveIn(m.staged().file(formatName), formatName); err != nil {
		return err
	}
	return m.fs.RemoveAll(m.staged().path)
}

// Close deletes a new store that is still Pending.
func (m *Migration) Close() (err error) {
	if m.pending {
		m.pending, err = false, m.fs.RemoveAll(m.staged().path)
	}
	if m.lock != nil {
		m.lock, err = nil, errors.Join(err, m.lock.Close())
	}
	return err
}
