package catalog

import (
	"maps"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/replica"
)

// horizonPrefix and an entity name the catalog's record of the minute after its newest verdict that has expired.
const horizonPrefix = "Z"

// raiseHorizons is due before the entries that delete the verdicts of a sheet.
func (c *Catalog) raiseHorizons(gone *sheet) {
	minutes := map[string]int64{}
	for _, s := range gone.series {
		entity := request.ReadFacets(s.facets).Entity
		for _, r := range s.runs {
			minutes[entity] = max(minutes[entity], r.newest/request.Minute+1)
		}
	}
	for _, entity := range slices.Sorted(maps.Keys(minutes)) {
		if key := horizonPrefix + entity; minutes[entity] > readHorizon(c.log.CatalogRecord(key)) {
			edit(c.log, replica.Edits{}.Set(key, codec.Uint(nil, minutes[entity])))
		}
	}
}

// horizon returns the minute from which no verdict of an entity has expired, or of any if that is "".
func (c *Catalog) horizon(entity string) (minute int64) {
	for name, record := range c.log.CatalogRecords(horizonPrefix, "") {
		if entity == "" || name == entity {
			minute = max(minute, readHorizon(record))
		}
	}
	return minute
}

func readHorizon(record []byte) int64 {
	in := codec.NewReader(record)
	return int64(in.Uint())
}
