//go:build knownbugs

package inbox

import (
	"testing"

	"lanternpost/internal/base/kv"
)

func TestKnownBugDamageToldLate(t *testing.T) {
	m, content := replicatedFile(t)
	m.damageReplicas(content, m.machines...)
	_, err := m.readFile(m.all()[0].Ref)
	m.wantError(err, kv.ErrDamaged)
	_ = m.lossOf(t)
}
