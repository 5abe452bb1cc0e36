// Package cli makes a program of the commands of one or more roles, which are in the packages below it.
// It parses the arguments, and gives every command the same signals, log and ties to systemd.
package cli

import (
	"cmp"
	"context"
	"log"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"lanternpost/internal/base/logqueue"
	"lanternpost/internal/base/program"
)

// Program is one executable.
type Program struct {
	Name, Description string
	// Roles has a pointer to each role's Commands. A command's Run method may ask for a
	// context.Context, which ends at the first signal to stop, and a *slog.Logger.
	Roles []any
	// Bare is the command that runs if there are no arguments. The default is the help.
	Bare string
}

// Daemon is embedded in a command that must go on working when the reader of its log has stalled or gone.
type Daemon struct{}

func (Daemon) isDaemon() {}

type grammar struct {
	LogLevel    slog.Level       `default:"info" help:"Least severe log lines to print: debug, info, warn or error."`
	VersionFlag kong.VersionFlag `name:"version" hidden:""`

	kong.Plugins
	Version versionCommand `cmd:"" help:"Print the version."`
}

// Parser returns the parser that fills the program's roles.
func (p Program) Parser() *kong.Kong { return p.parser(new(grammar)) }

func (p Program) parser(into *grammar) *kong.Kong {
	into.Plugins = p.Roles
	return kong.Must(into, append(exactArguments,
		kong.PostBuild(refuseEmptyValues),
		kong.Name(p.Name),
		kong.Description(p.Description),
		kong.Vars{"version": version()},
		kong.ShortUsageOnError(),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}))...)
}

// Main runs the command that the process's arguments name, and exits if it fails.
func (p Program) Main() {
	program.Name = p.Name
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{cmp.Or(p.Bare, "--help")}
	}
	var flags grammar
	parser := p.parser(&flags)
	parsed, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)

	_, daemon := parsed.Selected().Target.Addr().Interface().(interface{ isDaemon() })
	ctx := handleSignals(daemon)
	parsed.BindTo(ctx, (*context.Context)(nil))
	if daemon {
		queue := logqueue.New(os.Stderr)
		defer queue.Close()
		log.SetOutput(queue) // which libraries write to
		parsed.Stderr, parsed.Exit = queue, func(status int) {
			queue.Close()
			os.Exit(status)
		}
	}
	logger := slog.New(slog.NewTextHandler(parsed.Stderr, &slog.HandlerOptions{Level: flags.LogLevel}))
	if daemon {
		defer ServiceManager{logger}.announceStop(ctx)()
	}
	parsed.FatalIfErrorf(parsed.Run(logger))
}
