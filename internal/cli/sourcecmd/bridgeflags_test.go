package sourcecmd

import (
	"errors"
	"os"
	"testing"

	"lanternpost"
)

func TestAUserOfBridgesGoesWithoutOnlyOnPurpose(t *testing.T) {
	direct := lanternpost.Config{StateDir: t.TempDir()}
	bridged := direct
	bridged.Bridges = []string{"wss://example.org/s"}
	for i, step := range []struct {
		cfg               lanternpost.Config
		noBridge, refused bool
	}{{cfg: direct}, {cfg: bridged}, {cfg: bridged}, {cfg: direct, refused: true}, {cfg: direct, noBridge: true}, {cfg: direct}, {cfg: bridged}} {
		if err := (bridgeFlags{NoBridge: step.noBridge}).keepToBridges(step.cfg); (err != nil) != step.refused {
			t.Errorf("step %d: %v", i, err)
		}
	}
	err := lanternpost.EraseState(direct.StateDir)
	if left, _ := os.ReadDir(direct.StateDir); err != nil || len(left) > 0 {
		t.Errorf("erasing gave %v, and left %v", err, left)
	}
	if (bridgeFlags{BridgeFile: new("")}).addBridges(&direct) == nil {
		t.Error("an empty name for the file meant no bridges")
	}
}

func TestACodenameHeedsTheNoteOfBridgesAndLeavesNone(t *testing.T) {
	direct := lanternpost.Config{StateDir: t.TempDir()}
	bridged := direct
	bridged.Bridges = []string{"wss://example.org/s"}
	heed := func(f bridgeFlags, cfg lanternpost.Config) error { return f.heedBridgeNotes(cfg, cfg.StateDir) }
	if err := errors.Join(heed(bridgeFlags{}, bridged), heed(bridgeFlags{}, direct), bridgeFlags{}.keepToBridges(bridged)); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(heed(bridgeFlags{}, bridged), heed(bridgeFlags{NoBridge: true}, direct)); err != nil {
		t.Error(err)
	} else if err := heed(bridgeFlags{}, direct); !errors.Is(err, errUnbridged) {
		t.Errorf("without its bridges it gave %v", err)
	}
}
