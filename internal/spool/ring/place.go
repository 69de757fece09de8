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

// Prefix returns what the stems of all rings for an address begin with, or nothing if they are to be in memory. spool is as in Variable.
func Prefix(spool, address string) (string, error) {
	name := fmt.Sprintf("%08x.", crc32.ChecksumIEEE([]byte(address)))
	if spool == Off {
		return "", nil
	}
	if spool != "" {
		if err := os.MkdirAll(spool, 0o700); err != nil {
			return "", err
		}
		return spool + "/" + name, nil
	}
	host, port, _ := net.SplitHostPort(address)
	switch directory := PortDirectory(port); {
	case directory == "":
		return "", nil
	case isDirectory(SystemDirectory):
		return SystemDirectory + "/" + name, nil
	case IsLoopback(host) && isDirectory(directory):
		return directory + "/" + name, nil
	default:
		return directory + "." + name, nil
	}
}

// IsLoopback reports whether a URL's host is surely this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func isDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}

// Boot names this process's monotonic clock by its boot, and by the offsets of its time namespace. It is empty if that is unknown.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // other systems have none
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")  // nor has Linux before 5.6
	return strings.TrimSpace(string(id) + string(offsets))
}

// Lead returns how far the clock that a Boot names is ahead of this process's, if both are of one boot.
func Lead(boot string) (lead time.Duration, known bool) {
	id, offset := parseBoot(boot)
	ownID, ownOffset := parseBoot(Boot())
	return offset - ownOffset, id != "" && id == ownID
}

func parseBoot(boot string) (id string, offset time.Duration) {
	id, offsets, _ := strings.Cut(boot, "\n")
	var clock string // whose name is a number on Linux 5.6
	var seconds, nanoseconds int64
	_, _ = fmt.Sscan(offsets, &clock, &seconds, &nanoseconds) // with no offsets, both stay 0
	return id, time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
}

// Remove deletes a ring's files.
func Remove(stem string) error {
	var all error
	for _, suffix := range [...]string{RingSuffix, NewSuffix, SocketSuffix} {
		if err := os.Remove(stem + suffix); !errors.Is(err, fs.ErrNotExist) {
			all = errors.Join(all, err)
		}
	}
	return all
}
