package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"lanternpost/internal/base/program"
)

// release is set by packaging/release.sh. Other builds report their module version.
var release string

type versionCommand struct{}

func (versionCommand) Run() error {
	fmt.Println(version())
	return nil
}

func version() string {
	name := release
	if info, ok := debug.ReadBuildInfo(); ok && name == "" {
		name = info.Main.Version
	}
	return fmt.Sprintf("%s %s %s/%s %s", program.Name, name, runtime.GOOS, runtime.GOARCH, runtime.Version())
}
