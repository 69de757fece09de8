package cold

import (
	"crypto/rand"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

func testOptions(fs vfs.FS) Options {
	return Options{
		FS: fs, Dir: "tables", Fresh: true, Failed: func(error) {}, Log: slog.New(slog.DiscardHandler), Activity: func() int64 { return 0 },
		Filtering: func(disk.Space) disk.Filtering { return disk.GrowingFilter }, Erasable: func(disk.Space) bool { return true },
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func putRows(c *Tables, count int) error {
	b := c.Begin()
	for i := range count {
		b.Put(0, fmt.Sprintf("%09d", i), []byte(rand.Text()))
	}
	return b.Commit()
}
