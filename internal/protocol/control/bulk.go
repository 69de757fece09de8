package control

import (
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A body of bulkBytes or more is not sent to the same address again for bulkByteTime a byte, up to longestBulkGap.
const bulkBytes, bulkByteTime, longestBulkGap = 256 << 10, time.Microsecond / 2, time.Second

// bulk spaces out the repeats of large messages. Raft and fetches repeat as often as suits small ones, and would keep a late node late.
type bulk map[bulkSending]time.Duration

type bulkSending struct {
	addr string
	body uint64
}

// admit returns the addresses that may be sent a body now.
func (b *bulk) admit(body []byte, addrs []string, now time.Duration) (admitted []string) {
	if len(body) < bulkBytes {
		return addrs
	}
	if *b == nil {
		*b = bulk{}
	}
	maps.DeleteFunc(*b, func(_ bulkSending, until time.Duration) bool { return now >= until })
	hash := xxhash.Sum64(body)
	for _, addr := range addrs {
		if _, sent := (*b)[bulkSending{addr, hash}]; !sent {
			(*b)[bulkSending{addr, hash}] = now + min(time.Duration(len(body))*bulkByteTime, longestBulkGap)
			admitted = append(admitted, addr)
		}
	}
	return admitted
}
