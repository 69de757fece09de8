package core

import "time"

// SyncWait is how long WAL records have waited with no sync ending, or 0 if none waits.
func (c *Core) SyncWait() time.Duration {
	if c.disk.written == c.disk.synced {
		return 0
	}
	return c.now - c.disk.waitingSince
}
