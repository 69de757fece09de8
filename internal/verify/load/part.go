package load

import (
	"context"
	"fmt"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/kestrel"
)

// parcels returns those whose verdicts are in the run's part of the verdict stream.
func (o *Options) parcels(ctx context.Context) (kestrel.Slice, error) {
	if o.Part.Count() == 1 || o.Via == Dry {
		return kestrel.Whole.Split(o.Part.Index, o.Part.Count()), nil
	}
	client, err := apiclient.New(o.verdictSource())
	if err != nil {
		return kestrel.Slice{}, err
	}
	defer client.Close()
	state, err := client.Cluster(ctx)
	if err != nil {
		return kestrel.Slice{}, err
	}
	if o.Part.Count() > state.Shards {
		return kestrel.Slice{}, fmt.Errorf("the cluster has %d shards, too few for %d parts", state.Shards, o.Part.Count())
	}
	slice := kestrel.Whole
	slice.Keep = func(key string) bool {
		return o.Part.Has(cluster.ShardOf(codec.View(cluster.AppendKey(nil, kestrel.Entity, key)), state.Shards))
	}
	return slice, nil
}
