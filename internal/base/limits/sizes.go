package limits

// Sizes on the way in.
const (
	// EventBytes bounds one event, as a JSON line or in a stream's frame.
	EventBytes = 256 << 10
	// BodyBytes bounds one HTTP body, or one frame of a stream.
	BodyBytes = 4 << 20
	// RulesBytes bounds a rules file, on a cluster and without one.
	RulesBytes = 1 << 20
	// IngestBytes bounds the memory of events that were read and not yet answered.
	IngestBytes = 24 << 20
)

// Sizes on the way to the peers and the disk.
const (
	// VerdictBytes is about the most verdicts that go with one commit.
	VerdictBytes = 1 << 20
	// QueueBytes that a connection has yet to deliver count as a queue, which heartbeats go round and repeats wait for.
	QueueBytes = 16 << 10
	// BulkBytes is the size from which a message takes so long to send that it holds up others.
	BulkBytes = 2 << 20
	// TailBytes of uncommitted entries stop a leader from taking more commits.
	TailBytes = 16 << 20
	// ShortTailBytes takes its place while the tail has only one or two entries, which may be large states.
	ShortTailBytes = 28 << 20
	// StateBytes bounds a monitor's state. Garbage adds at most a fifteenth.
	StateBytes = 29 << 20
	// PeerQueueBytes may wait for one peer, besides the largest frame among them.
	PeerQueueBytes = 32 << 20
	// FrameBytes bounds one frame between nodes.
	FrameBytes = 64 << 20
	// RecordBytes bounds one record of the WAL. A larger one fails the store.
	RecordBytes = 128 << 20
)
