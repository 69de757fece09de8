package replication

import (
	"testing"

	"rove.example/rove/internal/verify/golden"
)

func TestGoldenBytes(t *testing.T) {
	golden.Check(t, map[string]golden.Line{
		"append": golden.Encoding((*appendMessage).appendHead), "ack": golden.Encoding((*ackMessage).append), "reject": golden.Encoding((*rejectMessage).append),
		"prepare": golden.Encoding((*prepareMessage).append), "promise": golden.Encoding((*promiseMessage).appendHead),
	})
}
