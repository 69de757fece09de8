package node

import (
	"context"
	"net"
	"slices"
	"strconv"

	"rove.example/rove/internal/server/httpapi"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/ring"
)

// drainRings has the node deliver the rings of its machine's programs. If it can't, their pumps do.
func drainRings(cfg *Config, listen *net.TCPAddr, handler *httpapi.Server) {
	own := ring.PortDirectory(strconv.Itoa(listen.Port))
	if cfg.Spool == ring.Off || own == "" {
		return
	}
	agent.RemoveUnused()
	isMeant := func(ctx context.Context, address string) bool { return reaches(ctx, address, listen) }
	places := []agent.Place{
		{Prefix: own + ".", IsMeant: isMeant},
		{Prefix: own + "/", IsMeant: isMeant, Provide: agent.Occupy, Leave: agent.Vacate},
		{Prefix: ring.SystemDirectory + "/", IsMeant: isMeant},
	}
	if cfg.Spool != "" {
		places = append(places, agent.Place{Prefix: cfg.Spool + "/", Provide: agent.Provide})
	}
	if err := handler.Drain(places); err != nil {
		cfg.Log.Error("no rings are drained", "error", err)
	}
}

// reaches reports whether a program on this machine that dials an address gets the listener.
func reaches(ctx context.Context, address string, listen *net.TCPAddr) bool {
	host, port, _ := net.SplitHostPort(address)
	if port != strconv.Itoa(listen.Port) {
		return false
	}
	ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", host) // a name that is unknown is not this node's
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(ips, func(ip net.IP) bool {
		isOwn := func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		}
		return ip.Equal(listen.IP) || listen.IP.IsUnspecified() && (ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(own, isOwn))
	})
}
