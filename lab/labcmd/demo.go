//go:build unix

package labcmd

import (
	"context"
	"os"

	"lanternpost/lab/testnet"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context) error {
	return inScratch("", func(dir string) error { return testnet.Demo(ctx, dir, os.Stdout) })
}
