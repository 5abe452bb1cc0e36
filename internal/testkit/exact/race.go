package exact

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// raceOverlay mends https://github.com/golang/go/issues/78156. All timers of a bubble run on one context of the race detector,
// which only one thread may use at a time. But a goroutine that finds its timer due runs it on its own thread.
// So the context gets a lock, which is taken once the timers' own locks are free.
var raceOverlay = overlay{patches: []patch{
	after("runtime/synctest.go", "type synctestBubble struct {", "raceLock mutex"),
	{"runtime/time.go", "if raceenabled {\n\t\t// Note that we are running on a system stack", "if raceenabled && bubble == nil {\n//"},
	{"runtime/time.go", "gp.racectx = bubble.timers.raceCtx", ""},
	{"runtime/time.go", "gp.bubble = bubble", `lock(&bubble.raceLock)
		if bubble.timers.raceCtx == 0 {
			bubble.timers.raceCtx = racegostart(abi.FuncPCABIInternal((*timers).run) + sys.PCQuantum)
		}
		raceacquirectx(bubble.timers.raceCtx, unsafe.Pointer(t))
		gp.racectx, gp.bubble = bubble.timers.raceCtx, bubble`},
	after("runtime/time.go", "gp.bubble = nil", "unlock(&bubble.raceLock)"),
}}

// RaceCommand returns `go VERB -race ARGS` with a runtime whose detector is safe in a bubble with several threads.
// The build is not an exact one. The command needs dir while it runs.
func RaceCommand(ctx context.Context, dir, verb string, args ...string) (*exec.Cmd, error) {
	root, err := linkGoRoot(ctx)
	if err != nil {
		return nil, err
	}
	overlay, err := raceOverlay.write(dir, filepath.Join(root, "src"))
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, filepath.Join(root, "bin", "go"), slices.Concat([]string{verb, "-race", "-overlay", overlay}, args)...)
	command.Env = append(os.Environ(), "GOROOT="+root)
	return command, nil
}
