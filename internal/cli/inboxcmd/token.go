package inboxcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/message"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
)

type inboxTokenCommand struct {
	Add    inboxTokenAddCommand    `cmd:"" help:"Make a token, with which a reporter can fetch and answer tips."`
	List   inboxTokenListCommand   `cmd:"" help:"List the named tokens."`
	Revoke inboxTokenRevokeCommand `cmd:"" help:"Refuse a token from now on."`
}

type inboxTokenAddCommand struct {
	Name       string `arg:"" help:"The token's name, for the log."`
	MayDelete  bool   `help:"Let it delete its reporter's tips and replies too."`
	AllStreams bool   `help:"Let it read and answer every stream, even unsealed ones, and with --may-delete delete anyone's tips."`
	Address    string `placeholder:"HOST:PORT" help:"Where the reporter reaches the inbox, or several places with commas. Default: the inbox's host and its peers, with the reporters' port."`
	Out        string `default:"inbox.token" type:"path" placeholder:"FILE" help:"Where to write the token."`
}

func (c *inboxTokenAddCommand) Run(ctx context.Context, parent *inboxCommand) error {
	cfg, err := parent.load()
	if err != nil {
		return err
	}
	name, nameErr := seal.ParseName(c.Name)
	address, addressErr := cfg.ReporterAddress()
	remote, err := inbox.Connect(cfg)
	if err := cmp.Or(nameErr, addressErr, err); err != nil {
		return err
	} else if compose.Exists(c.Out) {
		return fmt.Errorf("%s exists already: name another file with --out", c.Out)
	}
	if key, _, _ := strings.Cut(address, "@"); c.Address != "" {
		if address = key + "@" + c.Address; slices.ContainsFunc(strings.Split(c.Address, ","), func(place string) bool { return message.CheckHostPort(place) != nil }) {
			return errors.New("--address: want HOST:PORT, or several with commas between them")
		}
	}
	add := remote.AddToken
	if c.AllStreams {
		add = remote.AddTokenForAllStreams
	}
	secret, err := add(ctx, name, c.MayDelete)
	if err != nil {
		return err
	} else if err := config.WriteNew(c.Out, []byte(reporter.TokenText(address, secret)), 0o600); err != nil {
		return errors.Join(err, remote.RevokeToken(ctx, name))
	}
	return console.PrintLine("Wrote %s. Move it privately to the reporter's folder, as %s.", c.Out, reporter.TokenFile)
}

type inboxTokenListCommand struct{}

func (inboxTokenListCommand) Run(ctx context.Context, parent *inboxCommand) error {
	remote, err := parent.connect()
	if err != nil {
		return err
	}
	tokens, err := remote.Tokens(ctx)
	for i := 0; i < len(tokens) && err == nil; i++ {
		rights := "reads and answers"
		if tokens[i].MayDelete {
			rights = "reads, answers and deletes"
		}
		if tokens[i].Retired() {
			rights = "no longer works, since an earlier release made it for all streams: revoke it, and add it anew"
		} else if tokens[i].AllStreams {
			rights += ", in all streams"
		}
		err = console.PrintLine("%-16s  %s", tokens[i].Name, rights)
	}
	return err
}

type inboxTokenRevokeCommand struct {
	Name string `arg:"" help:"The token's name."`
}

func (c *inboxTokenRevokeCommand) Run(ctx context.Context, parent *inboxCommand) error {
	name, nameErr := seal.ParseName(c.Name)
	remote, err := parent.connect()
	if err := cmp.Or(nameErr, err); err != nil {
		return err
	} else if err := remote.RevokeToken(ctx, name); errors.Is(err, inbox.ErrNotFound) {
		return fmt.Errorf("there is no token %s: `lanternpost inbox token list` shows them", name)
	} else if err != nil {
		return err
	}
	return console.PrintLine("Revoked the token %s.", name)
}
