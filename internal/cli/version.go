package cli

import (
	"runtime"
	"runtime/debug"
)

// release is set by the linker in release builds.
var release string

// Version names this build: the release, or else the module version that Go stamped.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
}

// VersionCmd is `rove version`.
type VersionCmd struct{}

// Run prints the version.
func (*VersionCmd) Run(out *Output) error {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	if !out.Terminal {
		return out.JSON(map[string]string{"version": Version(), "go": runtime.Version(), "platform": platform})
	}
	out.Printf("rove %s (%s, %s)\n", Version(), runtime.Version(), platform)
	return nil
}
