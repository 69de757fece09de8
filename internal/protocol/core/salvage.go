package core

import "rove.example/rove/internal/model/request"

// Salvage is shard.Set.Salvage for a disk that no node uses, and changes that disk. cfg needs only Disk, Replay, Rand and Log.
func Salvage(cfg Config, visit func(*request.Salvaged) error) error {
	c, err := open(&cfg, 0)
	if err != nil {
		return err
	}
	return c.lanes[0].shards.Salvage(visit)
}
