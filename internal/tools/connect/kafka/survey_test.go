package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestGrowthShowsBeforeAnyKeyIsInTwoPartitions(t *testing.T) {
	producers := []kgo.TopicPartitioner{kgo.RoundRobinPartitioner().ForTopic("")} // as one with a scheme of its own
	for _, p := range newPlacements() {
		producers = append(producers, p)
	}
	for i, producer := range producers {
		for _, sizes := range [][]int{{2}, {3}, {48}, {1, 2}, {6, 12}, {3, 4, 7}} {
			played, logs := make([]playedLog, sizes[len(sizes)-1]), []partitionLog{}
			for number := range played {
				logs = append(logs, &played[number])
			}
			for n := range 120 {
				r := &kgo.Record{Key: fmt.Append(nil, "order-", n)}
				l := &played[producer.Partition(r, sizes[n*len(sizes)/120])]
				r.Offset, l.next, l.records = l.next, l.next+1, append(l.records, &written{Record: r})
			}
			want := map[bool]growth{true: grown, false: notGrown}[len(sizes) > 1]
			if found, err := findGrowth(t.Context(), logs); err != nil || found != want && (i > 0 || found != maybeGrown) {
				t.Errorf("producer %d with %v partitions gave %v, %v", i, sizes, found, err)
			}
		}
	}
}

func TestGrowthShowsUnderAnyPartitioner(t *testing.T) {
	played := make([]playedLog, 3)
	for n := range 100 { // while there were two
		l := &played[n%2]
		l.records, l.next = append(l.records, &written{Record: &kgo.Record{Key: fmt.Append(nil, n), Offset: l.next}}), l.next+1
	}
	if found, err := findGrowth(t.Context(), []partitionLog{&played[0], &played[1], &played[2]}); found == notGrown || err != nil {
		t.Errorf("the third partition raises no doubt: %v", err)
	}
}
