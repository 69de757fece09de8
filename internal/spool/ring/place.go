package ring

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// Variable names the directory for rings, or is Off.
	Variable = "ROVE_SPOOL"
	// Off keeps rings in memory.
	Off = "off"
	// SystemDirectory serves all programs of a machine if root has made it.
	SystemDirectory = "/run/rove"
	// PortDirectories is a pattern for every PortDirectory.
	PortDirectories = "/dev/shm/rove-[0-9]*-[0-9]*"
)

// The ends of a ring's names, after its stem.
const (
	RingSuffix   = ".ring"
	SocketSuffix = ".sock"
	NewSuffix    = ".new"
	BindSuffix   = ".bind"
)

// AddressOf returns a URL's host and port as a header has them.
func AddressOf(node *url.URL) string {
	port := cmp.Or(node.Port(), map[string]string{"http": "80", "https": "443"}[node.Scheme])
	return strings.ToLower(net.JoinHostPort(node.Hostname(), port))
}

// PortDirectory is that of the node that listens on a port in this network namespace. It is empty where there are no rings.
func PortDirectory(port string) string {
	namespace, ok := networkNamespace()
	if !ok {
		return ""
	}
	return fmt.Sprintf("/dev/shm/rove-%d-%s", namespace, port)
}

// LibraryMode is that of a named directory which a library has had to make. The sticky bit tells a drainer that it may share it.
const LibraryMode = 0o700 | fs.ModeSticky

// Prefixes returns what the stems of the rings for an address begin with, or nothing if they are to be in memory. spool is as in Variable.
// The first is for a new ring. Any other has the rings that were made while that directory was not to be had.
func Prefixes(spool, address string) ([]string, error) {
	name := fmt.Sprintf("%08x.", crc32.ChecksumIEEE([]byte(address)))
	if spool == Off {
		return nil, nil
	}
	if spool != "" {
		if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Clean(spool)), 0o755), os.MkdirAll(spool, LibraryMode)); err != nil {
			return nil, err
		}
		return []string{spool + "/" + name}, nil
	}
	host, port, _ := net.SplitHostPort(address)
	directory := PortDirectory(port)
	if directory == "" {
		return nil, nil
	}
	bare := directory + "." + name
	if info, err := os.Lstat(SystemDirectory); err == nil && info.IsDir() {
		return []string{SystemDirectory + "/" + name, bare}, nil
	}
	if info, err := os.Lstat(directory); err == nil && info.IsDir() && IsLoopback(host) && isTrusted(info, port) {
		return []string{directory + "/" + name, bare}, nil
	}
	return []string{bare}, nil
}

// IsLoopback reports whether a URL's host is surely this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// Boot names this process's monotonic clock by its boot, and by the offsets of its time namespace. It is empty if that is unknown.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // other systems have none
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")  // nor has Linux before 5.6
	return strings.TrimSpace(string(id) + string(offsets))
}

// Lead returns how far the clock that a Boot names is ahead of another, unless they are known to be of different boots.
// No tmpfs outlasts a boot, so a clock with no id, as under systemd's ProcSubset=pid, is of the boot of whoever has its file.
func Lead(boot, other string) (lead time.Duration, known bool) {
	id, offset := parseBoot(boot)
	otherID, otherOffset := parseBoot(other)
	return offset - otherOffset, id == otherID || id == "" || otherID == ""
}

func parseBoot(boot string) (id string, offset time.Duration) {
	id, offsets, _ := strings.Cut(boot, "\n")
	if strings.Contains(id, " ") {
		id, offsets = "", boot
	}
	var clock string // whose name is a number on Linux 5.6
	var seconds, nanoseconds int64
	_, _ = fmt.Sscan(offsets, &clock, &seconds, &nanoseconds) // with no offsets, both stay 0
	return id, time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
}

// Remove deletes a ring's files.
func Remove(stem string) error {
	var all error
	for _, suffix := range [...]string{RingSuffix, NewSuffix, BindSuffix, SocketSuffix} {
		if err := os.Remove(stem + suffix); !errors.Is(err, fs.ErrNotExist) {
			all = errors.Join(all, err)
		}
	}
	return all
}
