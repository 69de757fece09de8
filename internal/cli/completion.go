package cli

import (
	"io"
	"os"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
)

// completionScripts have the shell ask the binary itself, so they never go out of date.
var completionScripts = map[string]string{
	"bash": "complete -o default -C rove rove\n",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C rove rove\n",
	"fish": "complete -c rove -a '(COMP_LINE=(commandline -cp) rove)'\n",
}

// CompletionCmd is `rove completion`.
type CompletionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

// Run prints the script.
func (c *CompletionCmd) Run(out *Output) error {
	_, err := io.WriteString(out.Stdout, completionScripts[c.Shell])
	return err
}

// completeLine prints completions, and reports true, if a shell is asking for them.
func completeLine(parser *kong.Kong) bool {
	if os.Getenv("COMP_LINE") == "" {
		return false
	}
	kongplete.Complete(parser)
	return true
}
