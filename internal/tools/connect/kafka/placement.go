package kafka

import (
	"hash/crc32"
	"hash/fnv"

	"github.com/twmb/franz-go/pkg/kgo"
)

// placement learns from where keys lie whether their topic had fewer partitions when they were written.
type placement struct {
	kgo.TopicPartitioner
	// smaller says that some key lies where only a smaller topic would have it, and refuted that one lies where none would.
	smaller, refuted bool
}

// placements has one for each usual producer: Java's, librdkafka and Sarama.
type placements [3]placement

func newPlacements() (all placements) {
	fnv1a := func(key []byte) uint32 {
		h := fnv.New32a()
		h.Write(key)
		return h.Sum32()
	}
	crc := func(key []byte, partitions int) int { return int(crc32.ChecksumIEEE(key) % uint32(partitions)) }
	for i, hasher := range []kgo.PartitionerHasher{nil, crc, kgo.SaramaCompatHasher(fnv1a)} {
		all[i].TopicPartitioner = kgo.StickyKeyPartitioner(hasher).ForTopic("")
	}
	return all
}

// see takes a record with a key, from one of so many partitions.
func (all *placements) see(r *kgo.Record, number, partitions int) {
	for i := range all {
		p, size := &all[i], partitions
		for !p.refuted && p.Partition(r, size) != number {
			size--
			p.smaller, p.refuted = true, size <= number
		}
	}
}

// growth is certain if some producer would have placed all keys so in a topic that has grown, and none in one that has not.
// Nothing is known of a producer with a scheme of its own.
func (all *placements) growth() growth {
	found := maybeGrown
	for _, p := range all {
		if !p.smaller {
			return notGrown
		} else if !p.refuted {
			found = grown
		}
	}
	return found
}
