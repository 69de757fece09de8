package queue

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

const rules = `
entity: parcel
rules:
  - {name: there, when: paid, require: cleared}
  - {name: back, when: released, require: cleared -> paid}
  - {name: manifest, when: unloaded, require: loaded}
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startNATS(t *testing.T) *nats.Conn {
	t.Helper()
	s := must(server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, JetStream: true, StoreDir: t.TempDir(), NoSigs: true}))
	s.Start()
	t.Cleanup(s.Shutdown)
	if !s.ReadyForConnections(30 * time.Second) {
		t.Fatal("NATS did not start")
	}
	conn := must(nats.Connect(s.ClientURL()))
	t.Cleanup(conn.Close)
	return conn
}

func TestManifestOfManyParcelsDeliveredTwice(t *testing.T) {
	fleet, js := localtest.NewFleet(t, rules), must(jetstream.New(startNATS(t)))
	depot, hub := fleet.Client(), fleet.Client()
	stream := must(js.CreateStream(t.Context(), jetstream.StreamConfig{Name: "manifests"}))

	truck, parcels := client.Fork(t.Context()), make([]string, 500)
	for i := range parcels {
		parcels[i] = fmt.Sprint("P", i)
		depot.Emit(truck, "parcel", parcels[i], "loaded")
	}
	must(js.PublishMsg(truck, Message(truck, depot, "manifests", []byte(strings.Join(parcels, " ")))))

	done := make(chan error, 1)
	consumer := must(stream.CreateConsumer(t.Context(), jetstream.ConsumerConfig{}))
	defer must(Consume(t.Context(), hub, consumer, func(ctx context.Context, m jetstream.Msg) {
		if must(m.Metadata()).NumDelivered == 1 {
			_ = m.Nak()
			return
		}
		for parcel := range strings.FieldsSeq(string(m.Data())) {
			hub.Emit(ctx, "parcel", parcel, "unloaded")
		}
		done <- m.Ack()
	})).Stop()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	for _, parcel := range parcels {
		fleet.Want(parcel, verdict.Satisfied, "manifest")
	}
}

func TestRequestAndReply(t *testing.T) {
	fleet, conn := localtest.NewFleet(t, rules), startNATS(t)
	depot, payments := fleet.Client(), fleet.Client()
	must(Serve(t.Context(), payments, conn, "pay", func(ctx context.Context, parcel []byte) []byte {
		payments.Emit(ctx, "parcel", string(parcel), "paid")
		return nil
	}))
	ctx := depot.Emit(t.Context(), "parcel", "P1", "cleared")
	must(Request(ctx, depot, conn, "pay", []byte("P1")))
	depot.Emit(ctx, "parcel", "P1", "released")
	fleet.Want("P1", verdict.Satisfied, "there", "back")
}
