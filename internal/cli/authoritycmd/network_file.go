package authoritycmd

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
)

type networkFileCommand struct {
	Network string        `default:"network.toml" env:"LANTERNPOST_NETWORK" type:"path" placeholder:"FILE" help:"The network file to read."`
	Out     string        `type:"path" placeholder:"FILE" help:"Where to write the new one. Default: in its place."`
	Timeout time.Duration `default:"30s" help:"How long to wait for a consensus."`
}

func (c *networkFileCommand) Run(ctx context.Context) error {
	old, err := network.Read(c.Network)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	file, err := directory.Renew(ctx, old, relayd.DialEntry)
	if err != nil {
		return err
	}
	out := cmp.Or(c.Out, c.Network)
	if err := file.Save(out); err != nil {
		return err
	}
	fmt.Printf("%s now names %d entries to start from. Give it to sources: they will never contact an authority.\n"+
		"Entries come and go, so run this again every month.\n", out, len(file.Entries))
	return nil
}
