package rovegrpc_test

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/streamtest"
)

func TestACallerSendsBaggageToANamedHost(t *testing.T) {
	t.Setenv("ROVE_BAGGAGE_HOSTS", "localhost")
	caller, err := client.New(client.Options{Nodes: []string{streamtest.Start(t, 1).URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close(t.Context())
	conn, err := grpc.NewClient("localhost", grpc.WithTransportCredentials(insecure.NewCredentials())) // which is never dialled
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	invoke := func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ ...grpc.CallOption) error {
		if sent, _ := metadata.FromOutgoingContext(ctx); len(sent["baggage"]) == 0 {
			return errors.New("the call has no baggage")
		}
		return nil
	}
	ctx := caller.Emit(t.Context(), "parcel", "P1", "cleared")
	known.Bug(t, rovegrpc.UnaryClient(caller)(ctx, "/gateway/Pay", nil, nil, conn, invoke), "no baggage")
}
