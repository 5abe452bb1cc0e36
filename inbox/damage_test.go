package inbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// damage restarts the inbox with a wrong bit in a body's second piece.
func (m *movingInbox) damage(body []byte) {
	m.stopAll()
	check(testkit.Damage(filepath.Join(m.config.shardDir(0), "PIECES"), body[message.ChunkSize:][:32]))
	m.runAll()
}

func (m *movingInbox) tryBackup() (damage error) {
	for number := uint64(0); ; number++ {
		if encoded, err := m.store.Backup(m.ctx, 0, 1, number); err != nil {
			return err
		} else if page := must(store.ParseBackupPage(encoded)); page.Last {
			return damage
		} else if page.LeftOut != nil {
			damage = errors.Join(damage, errors.New(page.LeftOut[0]))
		}
	}
}

func wantNamed(t *testing.T, name string, failures ...error) {
	t.Helper()
	for i, err := range failures {
		if !strings.Contains(fmt.Sprint(err), name) {
			t.Errorf("error %d does not name %s: %v", i, name, err)
		}
	}
}

func TestADamagedMessageHoldsUpNoOtherAndIsNamedUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	m, spoilt := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
	check(m.send(m.sources[0], "before", string(spoilt), "after"))
	check(m.send(m.sources[1], string(noise(len(spoilt)))))
	all := must(m.Next(m.ctx, "desk", Step{}))
	m.damage(spoilt)

	page := must(m.Next(m.ctx, "desk", Step{}))
	if len(page) != 2 || page[0].Ref != all[0].Ref || !bytes.Equal(page[1].Body, all[3].Body) {
		t.Fatalf("the consumer got %v", Refs(page))
	} else if read := must(m.ReadStream(m.ctx, all[0].Stream, Ref{}, 10)); len(read) != 1 {
		t.Errorf("the stream begins with %v", Refs(read))
	}
	if page = must(m.Next(m.ctx, "desk", Step{Ack: Refs(page)})); len(page) != 1 || page[0].Ref != all[2].Ref {
		t.Fatalf("behind the damage, the consumer got %v", Refs(page))
	}
	_, next := m.Next(m.ctx, "desk", Step{Ack: Refs(page)})
	_, read := m.ReadStream(m.ctx, all[0].Stream, all[0].Ref, 10)
	wantNamed(t, "message "+all[1].Ref.Short().String(), next, read, m.tryBackup())

	check(m.Delete(m.ctx, all[1].Ref.Short()))
	check(m.tryBackup())
	if page = must(m.Next(m.ctx, "desk", Step{})); len(page) != 0 {
		t.Errorf("then the consumer got %v", Refs(page))
	}
}

func TestASourceIsToldOfDamageOnceAndBeforeAnyDeletion(t *testing.T) {
	t.Parallel()
	m, content := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.damage(content)
	ref := m.all()[0].Ref
	_, err := m.readFile(ref)
	if loss := m.lossOf(t); loss.Files != 1 || loss.FirstMessage != 0 {
		t.Errorf("the source was told: %v", loss)
	}
	wantNamed(t, ref.Short().String(), err, m.tryBackup())
	check(errors.Join(m.Delete(m.ctx, ref), m.send(m.sources[0], "nothing more is lost")))
}

func TestASourceIsToldOfAFileThatWasCutAwayAndDeletedUnread(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	check(m.sources[0].Attach(m.ctx, file("minutes", noise(3*message.ChunkSize), "key")))
	m.stopAll()
	check(os.Truncate(filepath.Join(m.config.shardDir(0), "PIECES"), 1))
	m.runAll()
	check(m.DeleteStream(m.ctx, m.sources[0].State().ID()))
	if loss := m.lossOf(t); loss.Files != 1 {
		t.Errorf("the source was told: %v", loss)
	}
}
