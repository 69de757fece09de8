package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"rove.example/rove/internal/spool/ring"
)

const (
	// sharedMode lets all users' programs put rings in a directory, which only its group can read.
	sharedMode = 0o777 | fs.ModeSetgid | fs.ModeSticky
	modeBits   = fs.ModePerm | fs.ModeSetgid | fs.ModeSticky
	// A node's directory outlasts the node, so that programs have it during a restart. Nodes remove an empty one that none has touched for unusedFor.
	unusedFor = 24 * time.Hour
)

var errOnlyOwn = errors.New("only those of this user can be opened")

func ownerOf(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

func isStrangers(info fs.FileInfo) bool { return ownerOf(info) != 0 && ownerOf(info) != os.Geteuid() }

func strangers(directory string, info fs.FileInfo) error {
	return fmt.Errorf("%s is another user's (%d), who can read the events that programs put there: remove it, or give it to root or to this user", directory, ownerOf(info))
}

// Provide checks a directory for rings that the operator has named. It shares it with all programs if it has to make it, or a library has.
func Provide(directory string) error {
	directory = filepath.Clean(directory)
	link, err := os.Lstat(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(filepath.Dir(directory), 0o755); err != nil {
			return err
		}
		return errors.Join(Occupy(directory), ring.CheckDirectory(directory))
	}
	if err := errors.Join(err, ring.CheckDirectory(directory)); err != nil {
		return err
	}
	if isLibrarys(directory, link) {
		return share(directory, link)
	}
	info, err := os.Stat(directory)
	switch {
	case err != nil:
		return err
	case isStrangers(link) && !link.IsDir():
		return strangers(directory, link)
	case isStrangers(info) && (info.Mode()&0o022 != 0 || syscall.Access(directory, 5) != nil): // or else it is for its owner's programs alone
		return strangers(directory, info)
	}
	return nil
}

// isLibrarys reports whether a program has made a directory before any drainer did, and this process can share that.
// A library of format 6 leaves no sign of it, so only its owner and its contents tell.
func isLibrarys(directory string, info fs.FileInfo) bool {
	mode := info.Mode() & modeBits
	if !info.IsDir() || mode&^fs.ModeSticky != 0o700 {
		return false
	} else if ownerOf(info) == os.Geteuid() {
		return mode == ring.LibraryMode
	}
	parent, err := os.Stat(filepath.Dir(directory))
	if err != nil || os.Geteuid() != 0 || parent.Sys().(*syscall.Stat_t).Dev != info.Sys().(*syscall.Stat_t).Dev {
		return false
	}
	entries, err := os.ReadDir(directory)
	return err == nil && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return !slices.Contains([]string{ring.RingSuffix, ring.SocketSuffix, ring.NewSuffix, ring.BindSuffix}, filepath.Ext(e.Name()))
	})
}

// Occupy makes a directory if it is missing, and shares it with all programs unless it is root's.
func Occupy(directory string) error {
	if err := os.Mkdir(directory, ring.LibraryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	switch info, err := os.Lstat(directory); {
	case err != nil:
		return err
	case isStrangers(info):
		return strangers(directory, info)
	case ownerOf(info) != os.Geteuid():
		return checkGroup(directory, info)
	case info.Mode()&modeBits != sharedMode || int(info.Sys().(*syscall.Stat_t).Gid) != os.Getegid():
		return share(directory, info)
	case time.Since(info.ModTime()) > unusedFor/2:
		return os.Chtimes(directory, time.Time{}, time.Now())
	}
	return nil
}

// checkGroup returns errOnlyOwn unless this process can open the rings that other users put in a directory.
func checkGroup(directory string, info fs.FileInfo) error {
	group := int(info.Sys().(*syscall.Stat_t).Gid)
	if groups, _ := os.Getgroups(); group == os.Getegid() || slices.Contains(groups, group) {
		return nil
	}
	return fmt.Errorf("%w, since %s has the group %d: give it and its files to this user's group", errOnlyOwn, directory, group)
}

// Vacate removes a directory that root has occupied, if it is empty. No node of another user could, and every program would go on trusting it.
// Root has no need of it during a restart, since it can open a ring anywhere.
func Vacate(directory string) {
	if os.Geteuid() == 0 {
		_ = syscall.Rmdir(directory) // it stays if it has rings
	}
}

// RemoveUnused removes the empty directories of nodes that have long been gone.
func RemoveUnused() {
	all, _ := filepath.Glob(ring.PortDirectories) // the pattern is good
	for _, directory := range all {
		if info, err := os.Lstat(directory); err == nil && info.IsDir() && time.Since(info.ModTime()) > unusedFor {
			_ = syscall.Rmdir(directory) // it stays if it has rings
		}
	}
}

// share makes a directory this process's, with sharedMode. An earlier owner's ACLs would let it go on reading.
func share(directory string, seen fs.FileInfo) error {
	d, err := os.OpenFile(directory, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer d.Close()
	if info, err := d.Stat(); err != nil || !os.SameFile(info, seen) {
		return errors.Join(err, fmt.Errorf("%s has just been replaced", directory))
	}
	if err := d.Chown(os.Geteuid(), os.Getegid()); err != nil {
		return err
	}
	for _, acl := range [...]string{"system.posix_acl_default", "system.posix_acl_access"} {
		if err := syscall.Removexattr(pathOf(int(d.Fd())), acl); isStrangers(seen) && err != nil && !errors.Is(err, syscall.ENODATA) && !errors.Is(err, syscall.ENOTSUP) {
			return fmt.Errorf("remove the ACLs of %s: %w", directory, err)
		}
	}
	return d.Chmod(sharedMode)
}
