package inbox

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"lanternpost/internal/message"
)

func (m *movingInbox) readFile(ref Ref) ([]byte, error) {
	return io.ReadAll(must(m.OpenAttachment(m.ctx, ref)))
}

// lossOf returns what the first source is told as it next connects, and resumes it.
func (m *movingInbox) lossOf(t *testing.T) (loss lossTold) {
	t.Helper()
	_ = m.sources[0].Close()
	before := m.sources[0].State()
	if m.sources[0], loss = m.comeBack(before); m.sources[0].State().Losses == before.Losses {
		t.Fatal("the source has met no loss")
	}
	return loss
}

func TestAFileThatIsSentAgainReplacesItsDamagedCopy(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2 * message.ChunkSize, message.SmallFile + 3*message.ChunkSize} {
		m, content := newMovingInbox(t, InitOptions{}), noise(size)
		check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
		first := m.all()[0]
		m.damage(content)
		if err := m.sources[0].Attach(m.ctx, file("minutes", make([]byte, size), "key")); !errors.Is(err, message.ErrForked) {
			t.Errorf("other content under the key gave %v", err)
		}
		for range 2 {
			check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
		}
		all := m.all()
		if got, err := m.readFile(all[0].Ref); len(all) != 1 || all[0].ID != first.ID || !bytes.Equal(got, content) {
			t.Fatalf("the inbox holds %v, and reading gave %v", Refs(all), err)
		}
		check(m.Delete(m.ctx, all[0].Ref))
		if status := must(m.store.Status(m.ctx)); status.Bytes != status.Remembered {
			t.Errorf("deleting leaves %+v", status)
		}
		check(errors.Join(m.tryBackup(), m.send(m.sources[0], "nothing is lost")))
	}
}

func TestDeletingADamagedFileTellsItsSourceWhoCanSendItAgain(t *testing.T) {
	t.Parallel()
	m, content := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.damage(content)
	ref := m.all()[0].Ref
	_, err := m.readFile(ref)
	wantNamed(t, ref.Short().String(), err)
	check(m.Delete(m.ctx, ref))
	if loss := m.lossOf(t); loss.Files != 1 || loss.FirstMessage != 0 {
		t.Errorf("the source was told: %v", loss)
	}
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	if all := m.all(); len(all) != 1 || !bytes.Equal(must(m.readFile(all[0].Ref)), content) {
		t.Errorf("the inbox holds %v", Refs(all))
	}
}

func TestDeletingADamagedMessageTellsOnlyItsSource(t *testing.T) {
	t.Parallel()
	for _, later := range [][]string{nil, {"after"}} {
		m, spoilt := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
		check(m.send(m.sources[0], append([]string{"before", string(spoilt)}, later...)...))
		check(m.send(m.sources[1], "another's"))
		all := m.all()
		m.damage(spoilt)
		must(m.Next(m.ctx, "desk", Step{}))
		check(m.Delete(m.ctx, all[1].Ref))
		if loss := m.lossOf(t); loss.FirstMessage != 2 || loss.LastMessage != 2 || loss.Files != 0 {
			t.Errorf("the source was told: %v", loss)
		}
		check(errors.Join(m.send(m.sources[0], string(spoilt)), m.send(m.sources[1], "more")))
		if now := m.all(); len(now) != len(all)+1 || !bytes.Equal(now[len(all)-1].Body, spoilt) {
			t.Errorf("the inbox holds %v", Refs(now))
		}
	}
}

func TestAReplyThatIsPostedAgainReplacesItsDamagedCopy(t *testing.T) {
	t.Parallel()
	for _, isFile := range []bool{false, true} {
		m, content := newMovingInbox(t, InitOptions{}), noise(3*message.ChunkSize)
		check(m.send(m.sources[0], "ask"))
		post := func(content []byte) (uint64, error) {
			if isFile {
				return m.ReplyFile(m.ctx, m.sources[0].State().ID(), Attachment{Name: "plan", Size: int64(len(content))}, bytes.NewReader(content), "key")
			}
			return m.Reply(m.ctx, m.sources[0].State().ID(), content, "key")
		}
		first, before := must(post(content)), must(m.store.Status(m.ctx))
		m.damage(content)
		if _, err := post(make([]byte, len(content))); !errors.Is(err, ErrConflict) || m.tryBackup() == nil {
			t.Errorf("file %v: other content under the key gave %v", isFile, err)
		}
		again, after := must(post(content)), must(m.store.Status(m.ctx))
		if err := m.tryBackup(); again != first || err != nil || after.Bytes-after.Remembered != before.Bytes-before.Remembered {
			t.Errorf("file %v: the repeat gave reply %d, a backup %v, and the status went from %+v to %+v", isFile, again, err, before, after)
		}
	}
}
