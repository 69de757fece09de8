package outbox

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallLastsForAsLongAsItsResultKeepsComing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var p patience
		near, far := net.Pipe()
		conn, _ := p.watch(func(context.Context, string, string) (net.Conn, error) { return near, nil })(t.Context(), "", "")
		ctx, end := p.begin(t.Context(), queryTimeout)
		defer end()
		for range 10 {
			time.Sleep(queryTimeout / 2)
			go func() { _, _ = far.Write([]byte{0}) }()
			if _, err := conn.Read(make([]byte, 1)); err != nil || ctx.Err() != nil {
				t.Fatal(err, ctx.Err())
			}
		}
		if <-ctx.Done(); !errors.Is(explain(ctx, ctx.Err()), errSilent) {
			t.Error(context.Cause(ctx))
		}
	})
}
