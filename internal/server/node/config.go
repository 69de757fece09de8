// Package node runs one node: it gives the core sockets, a disk and a clock,
// and serves the HTTP interface.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/base/memory"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/server/access"
)

const (
	minSeeds     = 3
	maxZoneBytes = 128
)

// NoBeat has events taken in as they come.
const NoBeat = -1

// Config is everything that a node is started with. Zero values take the defaults.
type Config struct {
	Name      string
	Zone      string // the machines that fail together with this one
	Dir       string
	Listen    string // peer address
	Advertise string // peer address as others dial it, if that is not Listen
	HTTP      string
	Seeds     []string
	Spool     string // a directory of rings beside the usual ones, or "off" for none at all

	Access access.Config
	// Reload, if set, has the secrets' files read at once.
	Reload <-chan os.Signal
	// Restart, if set, stops the node for a restart: it keeps its seats.
	Restart <-chan os.Signal

	NoShards bool // hold no shards
	Stays    bool // and vote as freely as a node that does
	Shards   int  // counts only when a cluster is founded

	Lanes int           // by default, as the cores suggest
	Beat  time.Duration // or NoBeat

	PendingTimeout, Retain, RetainIdle time.Duration
	Memory                             memory.Budget
	TraceBytes                         int64

	Version string
	Log     *slog.Logger
}

func (c *Config) fillDefaults() {
	if c.Advertise == "" {
		c.Advertise = nameAmong(c.Seeds, c.Listen)
	}
	c.Shards = cmp.Or(c.Shards, cluster.DefaultShards)
	c.Beat = cmp.Or(c.Beat, limits.Beat)
	c.Lanes = cmp.Or(c.Lanes, defaultLanes())
	c.PendingTimeout = min(cmp.Or(c.PendingTimeout, 30*time.Second), cluster.MaxTimeout)
	c.Retain = min(cmp.Or(c.Retain, 24*time.Hour), cluster.MaxTimeout)
	c.RetainIdle = min(cmp.Or(c.RetainIdle, 720*time.Hour), cluster.MaxTimeout)
	c.Log = cmp.Or(c.Log, slog.Default())
}

// nameAmong returns the seed that is another name for addr, as localhost is for 127.0.0.1, or else addr.
func nameAmong(seeds []string, addr string) string {
	own, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil || slices.Contains(seeds, addr) {
		return addr
	}
	for _, seed := range seeds {
		if !strings.HasSuffix(seed, ":"+strconv.Itoa(own.Port)) {
			continue
		}
		if resolved, err := net.ResolveTCPAddr("tcp", seed); err == nil && resolved.IP.Equal(own.IP) {
			return seed
		}
	}
	return addr
}

func (c *Config) validate() error {
	switch {
	case c.Name == "":
		return errors.New("--id is empty")
	case len(c.Zone) > maxZoneBytes || strings.ContainsFunc(c.Zone, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) }):
		return fmt.Errorf("--zone must be one word of at most %d bytes, not %.80q", maxZoneBytes, c.Zone)
	case c.Dir == "":
		return errors.New("--data is empty")
	case len(slices.Compact(slices.Sorted(slices.Values(c.Seeds)))) < minSeeds:
		return fmt.Errorf("--seeds needs the peer addresses of %d or more different founding nodes", minSeeds)
	case c.Shards < 1 || c.Shards > cluster.MaxShards:
		return fmt.Errorf("--shards must be from 1 to %d", cluster.MaxShards)
	case c.Lanes < 1 || c.Lanes > env.MaxLanes:
		return fmt.Errorf("--lanes must be from 1 to %d", env.MaxLanes)
	case c.Beat != NoBeat && (c.Beat < limits.ShortestBeat || c.Beat > limits.LongestBeat):
		return fmt.Errorf("--beat must be 0, or from %v to %v", limits.ShortestBeat, limits.LongestBeat)
	case c.PendingTimeout < 0 || c.Retain < 0 || c.RetainIdle < 0:
		return errors.New("--pending-timeout, --retain and --retain-idle must be positive")
	case c.Memory != 0 && c.Memory < memory.Least && (!c.NoShards || c.Memory < memory.Hosting):
		return fmt.Errorf("--memory must be at least %dMiB, or %dMiB with --no-shards", memory.Least>>20, memory.Hosting>>20)
	case c.NoShards && slices.Contains(c.Seeds, c.Advertise):
		return errors.New("a founding node must hold shards: drop --no-shards, or take it out of --seeds")
	}
	for _, seed := range c.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--seeds: %w", err)
		}
	}
	host, _, err := net.SplitHostPort(c.Advertise)
	if err != nil {
		return fmt.Errorf("peer address: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other nodes cannot dial %s: give --advertise HOST:PORT", c.Advertise)
	}
	return nil
}

// listenAddress resolves addr, and refuses to go beyond loopback without both secrets.
func (c *Config) listenAddress(flag, addr string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	if !resolved.IP.IsLoopback() && !c.Access.Guarded() {
		return nil, fmt.Errorf("%s %s is beyond loopback: set both ROVE_TOKEN and ROVE_CLUSTER_KEY, or their files", flag, addr)
	}
	return resolved, nil
}

// httpAddress is listenAddress for the HTTP interface. The cluster key encrypts only the traffic between nodes.
func (c *Config) httpAddress() (*net.TCPAddr, error) {
	resolved, err := c.listenAddress("--http", c.HTTP)
	if err == nil && !resolved.IP.IsLoopback() && c.Access.TLSCert == "" && !c.Access.PlainHTTP {
		return nil, fmt.Errorf("--http %s is beyond loopback, where tokens would travel in the clear: "+
			"give --tls-cert and --tls-key, or set ROVE_PLAIN_HTTP=1 if something else encrypts the traffic, as a service mesh does", c.HTTP)
	}
	return resolved, err
}

// checkReachable refuses a host name in --listen that means loopback here while seeds are on other machines.
// Debian maps a machine's own name to 127.0.1.1.
func (c *Config) checkReachable(listen *net.TCPAddr, lookup func(host string) ([]net.IP, error)) error {
	host, _, _ := net.SplitHostPort(c.Listen)
	if !listen.IP.IsLoopback() || net.ParseIP(host) != nil || c.Advertise != c.Listen {
		return nil
	}
	for _, seed := range c.Seeds {
		seedHost, _, _ := net.SplitHostPort(seed)
		if ips, err := lookup(seedHost); err == nil && !slices.ContainsFunc(ips, net.IP.IsLoopback) {
			return fmt.Errorf("--listen %s means %s on this machine, which the seed %s can't reach: give --listen 0.0.0.0:%d --advertise %s",
				c.Listen, listen.IP, seed, listen.Port, c.Listen)
		}
	}
	return nil
}
