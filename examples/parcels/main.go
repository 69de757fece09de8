// Command parcels runs one of three small services that are checked by rove: customs, payments or depot.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"rove.example/rove/client"
)

func main() {
	listen := flag.String("listen", "127.0.0.1:0", "the address to serve on")
	customsURL := flag.String("customs", "", "the URL of customs, for the depot")
	paymentsURL := flag.String("payments", "", "the URL of payments, for the depot")
	flag.Parse()
	if err := run(flag.Arg(0), *listen, *customsURL, *paymentsURL); err != nil {
		log.Fatal(err)
	}
}

func run(service, listen, customsURL, paymentsURL string) error {
	// The nodes come from ROVE_URL, and the token from ROVE_TOKEN.
	rove, err := client.New(client.Options{Name: service, OnError: func(err error) { log.Print(err) }})
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: 5 * time.Second}
	switch {
	case service == "customs":
		server.Handler = customs(rove)
	case service == "payments":
		server.Handler = payments(rove)
	case service == "depot" && customsURL != "" && paymentsURL != "":
		server.Handler = newDepot(rove, customsURL, paymentsURL)
	default:
		return errors.New("usage: parcels [-listen ADDRESS] (customs | payments | -customs URL -payments URL depot)")
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Printf("http://%s\n", listener.Addr())
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err = <-failed:
	case <-interrupted.Done():
	}

	// Stop taking requests first, then flush the events that they made.
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return errors.Join(err, server.Shutdown(ctx), rove.Close(ctx))
}
