package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/base/config"
)

// saveInterval bounds what a crash takes from a memory. A refusal is saved at once, and so is the lastCommit.
const saveInterval = 5 * time.Second

// knowledge is what an inbox knows of a cluster, whatever becomes of the servers' disks.
type knowledge struct {
	Accepted  int64   // the last restore that the operator has accepted, which voids all that was known before
	Confirmed note    // the last commit
	Reached   int64   // a standby's next transaction ID, which a primary must have reached
	Refused   string  // a timeline whose primary is not used, and nor is an earlier one's
	Sign      string  // why
	Verdict   verdict // the last, since loading a dump replaces the database's own
}

func (k knowledge) with(more knowledge) knowledge {
	switch {
	case more.Accepted < k.Accepted:
		return k
	case more.Accepted > k.Accepted:
		return more
	case more.Refused > k.Refused:
		k.Refused, k.Sign = more.Refused, more.Sign
	}
	if more.Verdict.Run != (run{}) {
		k.Verdict = more.Verdict
	}
	if more.Confirmed.Transaction > k.Confirmed.Transaction {
		k.Confirmed = more.Confirmed
	}
	k.Reached = max(k.Reached, more.Reached)
	return k
}

func (k knowledge) refusal(r run) error {
	if r.Timeline > k.Refused {
		return nil
	}
	return oldDisk(k.Sign)
}

// memory holds knowledge by cluster, and may keep it in a file, which other processes may share.
type memory struct {
	mu       sync.Mutex
	clusters map[int64]knowledge // replaced, and never changed

	last    lastCommit
	path    string
	unsaved atomic.Bool
	saver   sync.WaitGroup
}

func (m *memory) recall() map[int64]knowledge {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.clusters
}

func (m *memory) add(cluster int64, more knowledge) {
	m.mu.Lock()
	defer m.mu.Unlock()
	clusters := map[int64]knowledge{}
	maps.Copy(clusters, m.clusters)
	clusters[cluster] = clusters[cluster].with(more)
	m.clusters = clusters
	m.unsaved.Store(true)
}

func readMemory(path string) (map[int64]knowledge, error) {
	clusters := map[int64]knowledge{}
	text, err := config.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return clusters, nil
	} else if err != nil {
		return nil, err
	} else if err := json.Unmarshal([]byte(text), &clusters); err != nil || clusters == nil {
		return nil, fmt.Errorf("%s is damaged: delete it, unless the database's primary may be on an old disk", path)
	}
	return clusters, nil
}

func (m *memory) save() (err error) {
	if m.path == "" {
		return nil
	}
	m.unsaved.Store(false)
	defer func() {
		if err != nil {
			m.unsaved.Store(true)
			err = fmt.Errorf("what is known of the primary will not outlast a restart: %w", err)
		}
	}()
	ctx, cancel := context.WithTimeout(context.Background(), saveInterval)
	defer cancel()
	unlock, err := config.Lock(ctx, m.path, "lock")
	if err != nil {
		return err
	}
	defer unlock()
	clusters, err := readMemory(m.path)
	if err != nil {
		return err
	}
	for cluster, known := range m.recall() {
		clusters[cluster] = clusters[cluster].with(known)
	}
	text, err := json.Marshal(clusters)
	return cmp.Or(err, config.WriteAtomic(m.path, text, 0o600))
}

// Recall reads what Remember has kept in a file. Call it before anything else.
func (d *DB) Recall(path string) (err error) {
	m := &d.lineage.memory
	if m.clusters, err = readMemory(path); err != nil {
		return err
	}
	entries, err := readEntries(path + lastSuffix)
	for _, e := range entries {
		m.add(e.Cluster, knowledge{Accepted: e.Accepted, Confirmed: e.Commit})
	}
	return err
}

// Save adds what has been learnt since Recall to its file, once nothing else uses the DB.
func (d *DB) Save(path string) error {
	d.lineage.memory.path = path
	return d.lineage.memory.save()
}

// Remember is Recall, and then keeps in the file how far the primary has come, and whether it is refused.
func (d *DB) Remember(path string) error {
	if err := d.Recall(path); err != nil {
		return err
	}
	m := &d.lineage.memory
	m.path = path
	m.saver.Go(func() {
		var last error
		for open := true; open; {
			open = pause.For(d.finder.ctx, saveInterval)
			if m.unsaved.Load() {
				err := m.save()
				if err != nil && last == nil {
					d.lineage.report(err)
				}
				last = err
			}
		}
	})
	return nil
}
