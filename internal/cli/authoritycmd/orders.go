package authoritycmd

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"lanternpost/internal/authority"
	"lanternpost/internal/cli"
	"lanternpost/internal/cli/console"
)

const resumeSocket, forgetSocket, refusal = "resume.sock", "forget.sock", "refused: "

type authorityResumeCommand struct{ authorityConfigFlag }

func (c *authorityResumeCommand) Run(ctx context.Context) error { return c.order(ctx, resumeSocket) }

type authorityForgetSilentCommand struct{ authorityConfigFlag }

func (c *authorityForgetSilentCommand) Run(ctx context.Context) error {
	return c.order(ctx, forgetSocket)
}

func (f authorityConfigFlag) order(ctx context.Context, socket string) error {
	cfg, err := f.load()
	if err != nil {
		return err
	}
	answer, err := cli.GiveOrder(ctx, "authority", cfg.StateDir, socket)
	if cause, refused := strings.CutPrefix(answer, refusal); refused {
		return fmt.Errorf("the authority refuses: %s", cause)
	} else if err != nil {
		return err
	}
	return console.PrintLine(answer)
}

// takeOrders serves the commands above until ctx ends.
func takeOrders(ctx context.Context, operator authority.Operator, stateDir string, logger *slog.Logger) {
	for socket, obey := range map[string]func() (string, error){resumeSocket: operator.Resume, forgetSocket: operator.ForgetSilent} {
		listener, err := cli.TakeOrders(stateDir, socket, func() string {
			answer, err := obey()
			if err != nil {
				return refusal + err.Error()
			}
			return answer
		})
		if err != nil {
			logger.Warn("`authority resume` and `forget-silent` may not reach this process", "error", err)
			continue
		}
		context.AfterFunc(ctx, func() { listener.Close() })
	}
}
