package inbox

import (
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

func TestReplicasTellOfAFileThatNoneCanReadBeforeAnyDeletion(t *testing.T) {
	t.Parallel()
	m, content := replicatedFile(t)
	m.damageReplicas(content, m.machines...)
	_, err := m.readFile(m.all()[0].Ref)
	m.wantError(err, kv.ErrDamaged)
	_ = m.lossOf(t)
}

func TestATextThatNoReplicaCanReadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	m, text := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1}), noise(3*message.ChunkSize)
	check(m.send(m.sources[0], string(text), "after"))
	m.stopAll()
	m.runAll()
	m.damageReplicas(text, m.machines...)
	m.eventually("the later message", func() bool {
		page, _ := m.Next(m.ctx, "desk", Step{})
		return len(page) == 1 && string(page[0].Body) == "after"
	})
	_ = m.lossOf(t)
}

func TestReplicasDoNotGiveUpAFileOfWhichEachPieceIsLeft(t *testing.T) {
	t.Parallel()
	m, content := replicatedFile(t)
	for i, machine := range m.machines {
		m.damageReplicas(content[i*message.ChunkSize:], machine)
	}
	for range m.machines {
		_, _ = m.readFile(m.all()[0].Ref) // whether it fails depends on who leads
	}
	_ = m.sources[0].Close()
	if err := m.send(m.resumeVia(m.sources[0].State(), m.dial), "anything"); err != nil {
		t.Errorf("the source was told %v", err)
	}
}
