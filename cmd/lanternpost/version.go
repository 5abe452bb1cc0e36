package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// release is set by packaging/release.sh. Other builds report their module version.
var release string

type versionCommand struct{}

func (versionCommand) Run() error {
	version := release
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = info.Main.Version
	}
	fmt.Printf("lanternpost %s %s/%s %s\n", version, runtime.GOOS, runtime.GOARCH, runtime.Version())
	return nil
}
