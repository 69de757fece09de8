// Package exporter serves the metrics of a command that runs beside a cluster.
package exporter

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Serve returns a registry that is served at /metrics until stop is called. With no address, nothing is served.
func Serve(address string) (registry *prometheus.Registry, stop func(), err error) {
	registry = prometheus.NewRegistry()
	if address == "" {
		return registry, func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("--metrics: %w", err)
	}
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // until it is closed
	return registry, func() { _ = server.Close() }, nil
}
