package inbox

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/kv"
)

func TestNoShardServesWhileARestoreHasReachedOnlySome(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{Peers: peerAddresses(4), Shards: 2})
	m.sendRound()
	backup := m.backUpAndStop()
	restore := func(machines []*peerRig) {
		for _, p := range machines {
			check(m.restore(p.config, bytes.NewReader(backup)))
		}
	}
	restore(m.machines[:2])
	m.startAll()
	for _, p := range m.machines {
		m.eventually("every machine to refuse", func() bool {
			for number := range p.replicas.Statuses() {
				if _, err := p.replicas.Group(number).DB().Get(m.ctx, []byte{1}); !errors.Is(err, kv.ErrUnavailable) || !strings.Contains(err.Error(), "a restore") {
					return false
				}
			}
			return true
		})
	}
	m.awaitProblem("some shards and not others")
	m.stopAll()
	restore(m.machines[2:])
	m.runAll()
	m.answerRound()
}

// The replicas sync their own folders.
func TestAStartSyncsEveryFileBesideTheReplicas(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	m.stopAll()
	check(Grow(m.ctx, m.config.Dir, peerAddresses(3)))
	m.startAll()
	m.stopAll()
	check(filepath.Walk(m.config.Dir, func(path string, info fs.FileInfo, err error) error {
		if check(err); info.Name() == "replica" {
			return fs.SkipDir
		} else if !info.IsDir() && info.Size() > 0 && !slices.Contains(m.config.pathsToSync(), path) {
			t.Errorf("a power cut could empty a copy of %s", path)
		}
		return nil
	}))
}
