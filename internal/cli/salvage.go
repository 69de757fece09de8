package cli

import (
	"context"
	"errors"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/server/node"
)

// SalvageCmd is `rove salvage`.
type SalvageCmd struct {
	Dir     string `arg:"" type:"path" help:"The data directory of a stopped node."`
	Scratch string `type:"path" placeholder:"DIR" help:"Where to copy its store meanwhile. The default is the directory for temporary files."`
}

// Help is the long part of the command's help.
func (*SalvageCmd) Help() string {
	return "A disk that has missed a restore or recovery can't join the cluster again. This prints its verdicts as JSON lines, " +
		`and {"entity":…,"key":…,"open":true} for each key that has not ended or still awaits a verdict. ` +
		`A pass that the disk does not show as committed is printed as {"undecided":…}, since the cluster may have judged otherwise. It leaves the disk as it is.`
}

type openKey struct {
	Entity string `json:"entity"`
	Key    string `json:"key"`
	Open   bool   `json:"open"`
}

type undecidedPass struct {
	Undecided verdict.Verdict `json:"undecided"`
}

// Run prints what the disk has.
func (c *SalvageCmd) Run(ctx context.Context, out *Output) error {
	var verdicts, open int
	err := node.Salvage(c.Dir, c.Scratch, func(m *request.Salvaged) error {
		err := jsonLines(out, m.Verdicts)
		for _, v := range m.Undecided {
			err = errors.Join(err, out.JSON(&undecidedPass{v}))
		}
		if verdicts += len(m.Verdicts); m.Open && err == nil {
			open, err = open+1, out.JSON(openKey{m.Entity, m.Key, true})
		}
		return errors.Join(err, ctx.Err())
	})
	if err == nil {
		out.Notef("%s has %d verdicts and %d open keys. Any that it has in several copies are printed for each.", c.Dir, verdicts, open)
	}
	return err
}
