package kafka

import (
	"context"
	"maps"

	"github.com/cespare/xxhash/v2"
)

// surveyedKeys bounds the keys whose partitions a survey remembers.
const surveyedKeys = 1 << 20

// growth says whether a topic had fewer partitions when some of its records were written.
type growth uint8

const (
	notGrown growth = iota
	maybeGrown
	grown
)

// findGrowth reads all that some partitions have so far, and looks for a key that has records in two, or would get its next in another.
// Nothing else shows that partitions were added before a connector's first start.
// Of many keys it follows a sample, which is enough since new partitions move most.
func findGrowth(ctx context.Context, logs []partitionLog) (growth, error) {
	places, unsampled, hashes := map[uint64]int{}, uint64(0), newPlacements()
	for number, log := range logs {
		end, err := log.end(ctx)
		if err != nil {
			return notGrown, err
		}
		for offset := int64(0); offset < end; {
			records, err := log.from(ctx, offset)
			if err != nil {
				return notGrown, err
			} else if len(records) == 0 {
				break
			}
			for _, r := range records {
				key := xxhash.Sum64(r.Key)
				if offset = r.Offset + 1; len(r.Key) == 0 || r.Attrs.IsControl() || key&unsampled != 0 {
					continue
				}
				if place, known := places[key]; !known {
					hashes.see(r, number, len(logs))
				} else if place != number {
					return grown, nil
				}
				if places[key] = number; len(places) > surveyedKeys {
					unsampled = unsampled<<1 | 1
					maps.DeleteFunc(places, func(key uint64, _ int) bool { return key&unsampled != 0 })
				}
			}
		}
	}
	return hashes.growth(), nil
}
