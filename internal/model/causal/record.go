package causal

import (
	"fmt"
	"strings"

	"rove.example/rove/internal/model/event"
)

// Record is one of a Kafka topic. Its Time, in Unix milliseconds, tells it from any other that has had its offset.
type Record struct {
	Topic        string
	Partition    int32
	Offset, Time int64
}

// RecordMark is that of a reference to a record.
const RecordMark = 2

// RecordWriter is the name under which a topic's connectors answer for its records.
func RecordWriter(topic string) string { return "kafka:" + topic }

// Token follows the events that a connector makes of the record. It is lossy if no record can have these fields.
func (r Record) Token() Token {
	writer := fmt.Sprintf("%s/%d/%d", RecordWriter(r.Topic), r.Partition, r.Time)
	if r.Offset < 0 || !event.ValidWriter(writer) {
		return Token{Lossy: true}
	}
	return Refer(event.Reference{Writer: writer, Call: uint64(r.Offset), Mark: RecordMark}.ID())
}

// RecordOf is the reverse of Token, for a known topic.
func RecordOf(ref event.Reference, topic string) (Record, bool) {
	r := Record{Topic: topic, Offset: int64(ref.Call)}
	_, err := fmt.Sscanf(strings.TrimPrefix(ref.Writer, RecordWriter(topic)), "/%d/%d", &r.Partition, &r.Time)
	return r, err == nil
}
