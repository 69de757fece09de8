package kafka

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyABrokersSilenceEndsASlowResponse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const patience, size = 15 * time.Second, 100
		near, broker := net.Pipe()
		go func() {
			for range size {
				time.Sleep(time.Second)
				_, _ = broker.Write([]byte{0})
			}
		}()
		conn, began := &patientConn{Conn: near}, time.Now()
		_ = conn.SetReadDeadline(began.Add(patience))
		n, err := io.ReadFull(conn, make([]byte, size+1))
		if took := time.Since(began); n != size || !errors.Is(err, os.ErrDeadlineExceeded) || took != size*time.Second+patience {
			t.Errorf("%d bytes came in %v: %v", n, took, err)
		}
	})
}
