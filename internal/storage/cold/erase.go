package cold

import (
	"context"
	"errors"
	"slices"
	"time"

	"rove.example/rove/internal/base/disk"
)

const (
	// spacesPerMerge is how many tables are merged in one step.
	spacesPerMerge, wideSpacesPerMerge = 128, 2048
)

// Erase rids the files of the rows that were deleted or replaced before the call, unless the disk has no room for that.
// It returns how much of its time it has rested.
func (c *Tables) Erase(ctx context.Context) (rested time.Duration, err error) {
	before := c.pacer.mergesRested.Load()
	err = c.health.guard(func() error {
		return c.compact(ctx, func(s disk.Space) bool { return c.options.FamilyOf(s) != disk.Hashed })
	})
	return time.Duration(c.pacer.mergesRested.Load() - before), err
}

// compact merges the files of the erasable tables, which drops deleted and overwritten
// entries. It goes in steps, so that it needs little room and holds up no other merge for long.
func (c *Tables) compact(ctx context.Context, erasable func(disk.Space) bool) error {
	for from, to := 0, 0; from < markerSpace; from = max(to, from+1) {
		to = from
		for to < min(from+spacesPerMerge, markerSpace) && erasable(disk.Space(to)) {
			to++
		}
		if to == from {
			continue
		}
		if err := errors.Join(ctx.Err(), c.db.Compact(ctx, appendKey(nil, from, ""), appendKey(nil, to, ""), false)); err != nil {
			return err
		}
	}
	if err := c.compactWide(ctx); err != nil {
		return err
	}
	return c.renewManifests(ctx)
}

// compactWide goes on through the wide spaces, as far as any file reaches. Tables of all kinds alternate there.
func (c *Tables) compactWide(ctx context.Context) error {
	levels, err := c.db.SSTables()
	var last disk.Space
	for _, file := range slices.Concat(levels...) {
		space, _ := splitKey(file.Largest.UserKey)
		last = max(last, space)
	}
	for from := disk.FirstWideSpace; from <= int(last) && err == nil; from += wideSpacesPerMerge {
		err = errors.Join(ctx.Err(), c.db.Compact(ctx, appendKey(nil, from, ""), appendKey(nil, from+wideSpacesPerMerge, ""), false))
	}
	return err
}
