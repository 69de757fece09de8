// Command checkout is the shop. It takes an order, has it paid, and submits it to a topic.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/client"
)

const cents = 1200

type shop struct {
	rove     *client.Client
	http     *http.Client
	kafka    *kgo.Client
	payments string
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: checkout PAYMENTS_URL BROKERS")
	}
	rove, badRove := client.New(client.Options{Name: "shop"})
	kafka, badKafka := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[2], ",")...))
	listener, badPort := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(badRove, badKafka, badPort); err != nil {
		log.Fatal(err)
	}
	s := &shop{rove, &http.Client{Transport: rove.Transport(nil)}, kafka, os.Args[1]}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /orders/{id}", func(w http.ResponseWriter, r *http.Request) {
		if err := s.place(r.Context(), r.PathValue("id")); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	})
	fmt.Printf("http://%s\n", listener.Addr())
	log.Fatal(http.Serve(listener, rove.Middleware(mux)))
}

func (s *shop) place(ctx context.Context, order string) error {
	s.rove.Emit(ctx, "order", order, "placed", client.Int("cents", cents))
	if strings.HasPrefix(order, "express") { // The bug: the order does not wait for its payment.
		paying, paid := client.Fork(ctx), make(chan error)
		go func() { paid <- s.pay(paying, order) }()
		return errors.Join(s.submit(ctx, order), <-paid)
	}
	if err := s.pay(ctx, order); err != nil {
		return err
	}
	return s.submit(ctx, order)
}

func (s *shop) pay(ctx context.Context, order string) error {
	query := url.Values{"order": {order}, "cents": {strconv.Itoa(cents)}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.payments+"/capture?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	response, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("payments answered %s", response.Status)
	}
	return nil
}

func (s *shop) submit(ctx context.Context, order string) error {
	return s.kafka.ProduceSync(ctx, &kgo.Record{
		Topic: "orders", Key: []byte(order), Value: fmt.Appendf(nil, `{"cents":%d}`, cents),
		Headers: []kgo.RecordHeader{{Key: client.HeaderName, Value: []byte(s.rove.Export(ctx))}},
	}).FirstErr()
}
