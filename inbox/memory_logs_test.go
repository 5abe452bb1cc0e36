package inbox

import "testing"

func TestTheBudgetCountsTheReplicasLogs(t *testing.T) {
	for _, shards := range []int{1, 6, 64} {
		for _, connections := range []int{100, 50000} {
			c := Config{Peers: []string{"a.test:1", "b.test:1", "c.test:1"}, Shards: shards, Connections: connections, Memory: leastMemory}
			b := c.budget()
			if sum := codeMemory + workMemory + b.store + b.logs + 2*b.transit + int64(b.connections)*busyMemory; b.logs == 0 || b.connections < 100 || sum > leastMemory {
				t.Errorf("%d shards in the least memory: %+v", shards, b)
			}
			if c.Memory = c.defaultMemory(); c.budget().connections != connections {
				t.Errorf("with %d shards, the default has room for %d of %d connections", shards, c.budget().connections, connections)
			}
		}
	}
}
