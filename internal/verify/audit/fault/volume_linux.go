package fault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Requests from linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze      = 0xC0045877
	ioctlThaw        = 0xC0045878
	ioctlShutdown    = 0x8004587D
	shutdownNoFlush  = 2
	volumeBytes      = 2 << 30
	fillerName       = "filler"
	smallestFillStep = 1 << 10
)

// Volume is an ext4 file system of its own in an image file, which can be slow,
// hang, fill up and lose power. Mounting it needs root.
type Volume struct {
	image, mount string
	root         *os.File // open while mounted, and known to be on the image
	group        string   // the control group that Throttle made, if any
}

// NewVolume makes the image dir+".img" and mounts it on dir.
func NewVolume(dir string) (*Volume, error) {
	if os.Geteuid() != 0 {
		return nil, fmt.Errorf("%w: mounting a scratch disk needs root", ErrUnsupported)
	}
	v := &Volume{image: dir + ".img", mount: dir}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	err := run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", v.image, fmt.Sprint(volumeBytes>>10, "k"))
	if err == nil {
		err = v.attach()
	}
	if err != nil {
		os.Remove(v.image)
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return v, nil
}

// attach mounts the image. The requests below act on a whole file system, so
// they go only through a descriptor that is shown not to be on the host's.
func (v *Volume) attach() error {
	if err := run("mount", "-o", "loop,noinit_itable", v.image, v.mount); err != nil {
		return err
	}
	root, err := os.Open(v.mount)
	if err != nil {
		return err
	}
	var inside, outside unix.Stat_t
	err = errors.Join(unix.Fstat(int(root.Fd()), &inside), unix.Stat(filepath.Dir(v.mount), &outside))
	if err != nil || inside.Dev == outside.Dev {
		root.Close()
		return errors.Join(fmt.Errorf("%s is not a file system of its own", v.mount), err)
	}
	v.root = root
	return nil
}

func (v *Volume) detach() error {
	if v.root == nil {
		return nil
	}
	v.root.Close()
	v.root = nil
	// A process that is being started holds copies of this one's descriptors for a moment.
	for tries := 1; ; tries++ {
		if err := run("umount", v.mount); err == nil || tries == 20 {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Freeze makes every write hang. A process that hangs so cannot be killed until Thaw.
func (v *Volume) Freeze() error { return v.ioctl(ioctlFreeze, 0) }

// Thaw ends Freeze, if there is one.
func (v *Volume) Thaw() error {
	if err := v.ioctl(ioctlThaw, 0); !errors.Is(err, unix.EINVAL) {
		return err
	}
	return nil
}

// Fill takes up all the free space.
func (v *Volume) Fill() error {
	filler, err := os.Create(filepath.Join(v.mount, fillerName))
	if err != nil {
		return err
	}
	defer filler.Close()
	for size, step := int64(0), int64(volumeBytes); step >= smallestFillStep; {
		switch err := unix.Fallocate(int(filler.Fd()), 0, size, step); {
		case err == nil:
			size += step
		case errors.Is(err, unix.ENOSPC):
			step /= 2
		default:
			return fmt.Errorf("fill %s: %w", v.mount, err)
		}
	}
	return nil
}

// Free gives back what Fill took, and syncs so that a power cut does not fill the volume again.
func (v *Volume) Free() error {
	if err := os.Remove(filepath.Join(v.mount, fillerName)); err != nil {
		return err
	}
	return v.root.Sync()
}

// CutPower stops the file system at once, so that all that was not synced is lost.
func (v *Volume) CutPower() error { return v.ioctl(ioctlShutdown, shutdownNoFlush) }

// PowerOn mounts the volume again after CutPower. No process may still use it.
func (v *Volume) PowerOn() error {
	if err := v.detach(); err != nil {
		return err
	}
	// Another mount namespace may still have the dead file system, and mounting the same file would bring that back.
	fresh := v.image + ".new"
	if err := run("cp", "--sparse=always", v.image, fresh); err != nil {
		return err
	}
	if err := os.Rename(fresh, v.image); err != nil {
		return err
	}
	return v.attach()
}

// Close unmounts the volume and deletes its image.
func (v *Volume) Close() error {
	return errors.Join(v.removeGroup(), v.detach(), os.Remove(v.image))
}

func (v *Volume) ioctl(request uint, value int) error {
	if v.root == nil {
		return fmt.Errorf("%s is not mounted", v.mount)
	}
	return os.NewSyscallError("ioctl", unix.IoctlSetPointerInt(int(v.root.Fd()), request, value))
}

func run(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}
