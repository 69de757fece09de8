package cold

import (
	"fmt"
	"weak"

	"rove.example/rove/internal/storage/pace"
)

// damagedName is a file with the name of a table that was found damaged. The next start verifies that table first.
// Otherwise a node would join again after each failure, and its disk would go on counting as a copy.
const damagedName = "DAMAGED"

// damaged notes that, and returns an error that names the file.
func (c *Tables) damaged(f *file, cause error) error {
	_ = c.writeFile(damagedName, MergeCategory, []byte(f.name())) // without the note, the damage is found later
	return fmt.Errorf("%s is corrupt: %w", c.path(f.name()), cause)
}

// verify reads the first version's tables against their checksums: a few at once, and the others in the background.
// Every read checks what it uses, so this only keeps a bad disk from counting as a copy until that is needed.
func (c *Tables) verify(v *version) error {
	suspect, noNote := c.readFile(damagedName)
	left := c.options.checkedAtOnce
	var later []weak.Pointer[table] // a merge may replace them first
	for t := range v.tables {
		if left -= t.size; left < 0 && t.name() != string(suspect) {
			later = append(later, weak.Make(t))
		} else if err := t.verify(func() bool { return true }); err != nil {
			return err
		}
	}
	if noNote == nil { // this comes first, since the background may write a new one
		if err := c.options.FS.Remove(c.path(damagedName)); err != nil {
			return err
		}
	}
	c.workers.Go(func() {
		work := c.options.Budget.Begin()
		goOn := func() bool {
			work.Rest(c.closed, pace.Never)
			return c.closed.Err() == nil && c.check(nil) == nil
		}
		for i := 0; i < len(later) && goOn(); i++ {
			v := c.hold()
			for t := range v.tables {
				if t == later[i].Value() {
					_ = c.check(t.verify(goOn))
				}
			}
			c.release(v)
		}
	})
	return nil
}
