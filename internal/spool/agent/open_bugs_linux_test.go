package agent_test

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/streamtest"
)

func TestAnAgentWithANewTokenTakesTheRingsOfItsLastOne(t *testing.T) {
	_, refusal := agent.WithToken("new", nil)(&ring.Identity{Process: "shop", Proof: ring.Prove("old", "shop")})
	known.Bug(t, refusal, "another token")
}

func TestAStrangerWhoMadeANamedDirectoryReadsNoRingThere(t *testing.T) {
	const stranger = 61001
	dir := streamtest.Spool(t)
	if err := errors.Join(os.Chown(dir, stranger, stranger), os.Chmod(dir, 0o777|fs.ModeSetgid|fs.ModeSticky)); err != nil {
		t.Skip("only root can give a directory away: ", err)
	}
	write(dir, "shop", 0, 1).Close(0)
	var broken error
	if info := must(os.Stat(dir + "/shop.ring")); info.Sys().(*syscall.Stat_t).Gid == stranger && info.Mode()&0o040 != 0 {
		broken = errors.New("the stranger's group can read the ring")
	}
	known.Bug(t, broken, "can read")
}
