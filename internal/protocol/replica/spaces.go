package replica

import (
	"strconv"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// table is a kind of table that a shard has in each of its places.
type table = disk.Space

// The kinds. Their numbers are stored.
const (
	monitorsTable table = iota
	batchesTable
	indexTable
	tombstonesTable
	lastingTable // the index's rows from FinishedQueue on
	tableCount

	pagesTable table = 1<<shardShift - 1 // the log's, in no place
)

// The disk's tables below disk.FirstWideSpace. Space 0 is the core's.
const (
	firstShardSpace     disk.Space = 2 // monitors and verdicts, for each shard
	endOfShardSpaces               = firstShardSpace + 2*cluster.MaxShards
	firstIndexSpace                = endOfShardSpaces + 1                    // the unfinished monitors, for each shard
	firstTombstoneSpace            = firstIndexSpace + cluster.MaxShards     // a table for each shard
	savedSpace                     = firstTombstoneSpace + cluster.MaxShards // each replica's fields, by shard

	// LogSpace is where package replication saves its logs.
	LogSpace = savedSpace + 1
	// PageSpace is where it kept all their older entries before format 6. See PagesOf.
	PageSpace = savedSpace + 2

	placesSpace      = PageSpace + 1   // which of its places each shard uses
	secondShardSpace = placesSpace + 1 // as firstShardSpace, for each further place of the ring
	endOfRingSpaces  = secondShardSpace + 2*cluster.MaxShards*(ringPlaces-1)
	incomingSpace    = endOfRingSpaces // the copies that are not in use yet, by shard
)

// A wide space has a byte for the place, then the shard, and then the kind. So a place's tables lie side by side.
const shardShift, placeShift = 4, 16

// space returns the number of a table. The places of the ring share all but their monitors and verdicts.
func (p place) space(shard int, kind table) disk.Space {
	switch n := disk.Space(shard); {
	case p >= ringPlaces:
		return disk.FirstWideSpace + disk.Space(p-ringPlaces+1)<<placeShift + n<<shardShift + kind
	case kind > tombstonesTable:
		return disk.FirstWideSpace + n<<shardShift + kind
	case kind == tombstonesTable:
		return firstTombstoneSpace + n
	case kind == indexTable:
		return firstIndexSpace + n
	case p == 0:
		return firstShardSpace + 2*n + kind
	default:
		return secondShardSpace + 2*(disk.Space(p-1)*cluster.MaxShards+n) + kind
	}
}

// PagesOf returns the table for the older entries of a shard's log.
func PagesOf(shard int) disk.Space { return place(0).space(shard, pagesTable) }

// splitSpace undoes space, but for the place. It fails for a table that belongs to no shard.
func splitSpace(s disk.Space) (shard int, kind table, ok bool) {
	switch {
	case s >= disk.FirstWideSpace:
		return int(s >> shardShift % cluster.MaxShards), s % (1 << shardShift), true
	case s >= firstShardSpace && s < endOfShardSpaces:
		return int(s-firstShardSpace) / 2, (s - firstShardSpace) % 2, true
	case s >= firstIndexSpace && s < firstTombstoneSpace:
		return int(s - firstIndexSpace), indexTable, true
	case s >= firstTombstoneSpace && s < savedSpace:
		return int(s - firstTombstoneSpace), tombstonesTable, true
	case s >= secondShardSpace && s < endOfRingSpaces:
		return int(s-secondShardSpace) / 2 % cluster.MaxShards, (s - secondShardSpace) % 2, true
	}
	return 0, 0, false
}

// ShardOf returns the shard that a table belongs to, if it belongs to one.
func ShardOf(space disk.Space) (shard int, ok bool) {
	shard, _, ok = splitSpace(space)
	return shard, ok
}

// ShardOfRow is ShardOf for one row. Unless it is the core's own, a row of a table that the shards share belongs to one too.
func ShardOfRow(space disk.Space, key string) (shard int, ok bool) {
	switch space {
	case PageSpace:
		return int(key[0])<<8 | int(key[1]), true
	case savedSpace, LogSpace, placesSpace, incomingSpace:
		shard, err := strconv.Atoi(key)
		return shard, err == nil
	}
	return ShardOf(space)
}

// HoldsMonitors reports whether a table is one of monitors.
func HoldsMonitors(space disk.Space) bool {
	_, kind, ok := splitSpace(space)
	return ok && kind == monitorsTable
}

// FamilyOf tells the store how a table is used. A birth asks the monitors and the tombstones for a key that they lack.
func FamilyOf(space disk.Space) disk.Family {
	switch _, kind, _ := splitSpace(space); kind {
	case tombstonesTable:
		return disk.Hashed
	case batchesTable, indexTable, lastingTable:
		return disk.Ordered
	case pagesTable:
		return disk.Passing
	default:
		return disk.Named
	}
}
