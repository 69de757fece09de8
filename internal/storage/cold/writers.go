package cold

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// writers has one for each family.
type writers struct {
	of    [disk.Families]writer
	last  *writer // that of the last row
	space disk.Space
}

func (c *Tables) newWriters(category vfs.DiskWriteCategory, bitsPerKey int, how packing) *writers {
	ws := new(writers)
	for family := range disk.Families {
		ws.of[family] = writer{c: c, category: category, family: family, bitsPerKey: bitsPerKey, packing: how}
	}
	ws.last = &ws.of[c.options.FamilyOf(ws.space)]
	return ws
}

func (ws *writers) add(key, value []byte) {
	if space := spaceOf(key); space != ws.space {
		ws.space, ws.last = space, &ws.of[ws.last.c.options.FamilyOf(space)]
	}
	ws.last.add(key, value)
}

// fail makes commit fail, if there is an error.
func (ws *writers) fail(err error) { ws.last.err = cmp.Or(ws.last.err, err) }

func (ws *writers) err() (err error) {
	for i := range ws.of {
		err = cmp.Or(err, ws.of[i].err)
	}
	return err
}

func (ws *writers) endFiles() {
	for i := 0; i < len(ws.of) && ws.err() == nil; i++ {
		ws.of[i].endFile()
	}
}

// commit ends the last files, and makes a change that takes all in.
func (ws *writers) commit(change func(*version)) error {
	ws.endFiles()
	if err := ws.err(); err != nil {
		return errors.Join(err, ws.abandon())
	}
	err := ws.last.c.edit(ws.last.category, change)
	if errors.Is(err, ErrMergePutOff) { // after any other, the contents may name the files
		return errors.Join(err, ws.abandon())
	}
	return err
}

func (ws *writers) abandon() (err error) {
	for i := range ws.of {
		err = errors.Join(err, ws.of[i].abandon())
	}
	return err
}
