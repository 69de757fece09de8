package cluster

import (
	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
)

// AppendKey appends the name of a monitor, as messages and the store spell it.
func AppendKey(b []byte, entity, key string) []byte {
	return append(codec.Bytes(b, entity), key...)
}

// SplitKey undoes AppendKey. A malformed name gives two empty strings.
func SplitKey(name string) (entity, key string) {
	r := codec.NewReader(codec.Unview(name))
	entity = r.View()
	return entity, codec.View(r.Rest())
}

// ShardOf returns the shard that stores the monitor with this name.
func (v *View) ShardOf(name string) int { return ShardOf(name, len(v.Shards)) }

// ShardOf is View.ShardOf, in a cluster with so many shards.
func ShardOf(name string, shards int) int { return int(xxhash.Sum64String(name) % uint64(shards)) }
