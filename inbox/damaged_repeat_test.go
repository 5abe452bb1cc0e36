package inbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// losePiece restarts the inbox without the one piece that has some content.
func (r *rig) losePiece(piece []byte) {
	check(r.Close())
	db := must(r.open())
	rows := must(db.Scan(r.ctx, []byte{kv.PieceTable}, []byte{kv.PieceTable + 1}, 100))
	lost := rows[slices.IndexFunc(rows, func(row kv.Pair) bool { return bytes.Equal(row.Value, piece) })].Key
	check(errors.Join(db.Update(r.ctx, func(kv.Tx) (kv.Changes, error) {
		return kv.Changes{Writes: []kv.Pair{{Key: lost}}}, nil
	}), db.Close()))
	r.start()
}

// checkRepeatsMend damages the second piece of each kind of body, while that is the only body in the store.
func checkRepeatsMend(t *testing.T, r *rig, damage func(body []byte)) {
	source, content := r.source(), noise(3*message.ChunkSize)
	id, before := source.State().ID(), source.State()
	texts := append([]string{string(content)}, slices.Repeat([]string{"later"}, 40)...)
	check(errors.Join(r.send(source, texts...), source.Close()))
	damage(content)
	if _, err := r.Next(r.ctx, "desk", Step{}); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("reading a damaged message gave %v", err)
	}
	r.wantError(r.send(r.resume(before), string(make([]byte, len(content)))), message.ErrForked)
	source = r.resume(before)
	check(r.send(source, texts...))
	r.wantTexts(texts...)
	for _, ref := range Refs(r.all()) {
		check(r.Delete(r.ctx, ref))
	}

	check(source.Attach(r.ctx, file("minutes", content, "key")))
	damage(content)
	for range 2 {
		check(source.Attach(r.ctx, file("minutes", content, "key")))
	}
	r.wantTexts("")
	if got, err := io.ReadAll(must(r.OpenAttachment(r.ctx, r.all()[0].Ref))); !bytes.Equal(got, content) {
		t.Errorf("a file that was sent again is called saved, but: %v", err)
	}
	check(errors.Join(r.Delete(r.ctx, r.all()[0].Ref), source.Attach(r.ctx, file("minutes", content, "key"))))
	r.wantTexts()

	text := must(r.Post(r.ctx, Outgoing{Stream: id, Body: content, Key: "text"}))
	must(source.Receive(r.ctx))
	damage(content)
	must(r.Reply(r.ctx, id, content, "text"))
	if replies, err := r.Replies(r.ctx, id, 0, 10); len(replies) != 1 || !bytes.Equal(replies[0].Body, content) {
		t.Errorf("a reply that was posted again is called saved, but: %v", err)
	}
	check(r.Withdraw(r.ctx, id, text))

	must(r.ReplyFile(r.ctx, id, Attachment{"plan", int64(len(content))}, bytes.NewReader(content), "plan"))
	damage(content)
	must(r.ReplyFile(r.ctx, id, Attachment{"plan", int64(len(content))}, bytes.NewReader(content), "plan"))
	r.wantDownload(t, source, *must(source.Receive(r.ctx)).File, content)
}

func TestRepeatsMendTheEmbeddedStore(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	checkRepeatsMend(t, m.rig, m.damage)
}

// damageReplicas damages a body's first piece on running machines.
func (m *movingInbox) damageReplicas(body []byte, machines ...*peerRig) {
	for _, machine := range machines {
		m.eventually("the file to be damaged", func() (damaged bool) {
			check(filepath.WalkDir(machine.config.Dir, func(path string, _ fs.DirEntry, _ error) error {
				damaged = damaged || filepath.Base(path) == "PIECES" && testkit.Damage(path, body[:32]) == nil
				return nil
			}))
			return damaged
		})
	}
}

func replicatedFile(t *testing.T) (*movingInbox, []byte) {
	m, content := newMovingInbox(t, InitOptions{Peers: peerAddresses(3), Shards: 1}), noise(3*message.ChunkSize)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.stopAll()
	m.runAll() // so that each has applied it
	return m, content
}

func (m *movingInbox) wantOnlyFile(t *testing.T, content []byte) {
	t.Helper()
	if held := m.all(); len(held) != 1 {
		t.Errorf("the inbox holds %v", Refs(held))
	} else if got, err := m.readFile(held[0].Ref); !bytes.Equal(got, content) {
		t.Errorf("the file is called saved, but: %v", err)
	}
}

func TestReplicasCallARepeatSavedOnlyIfOneCanReadIt(t *testing.T) {
	t.Parallel()
	m, content := replicatedFile(t)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.damageReplicas(content, m.machines...)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.wantOnlyFile(t, content)
}

func TestAFileThatNoReplicaCouldReadIsToldAsLost(t *testing.T) {
	t.Parallel()
	m, content := replicatedFile(t)
	m.damageReplicas(content, m.machines...)
	_, err := m.readFile(m.all()[0].Ref)
	m.wantError(err, kv.ErrDamaged)
	m.deleteAll(m.all()...)
	_ = m.lossOf(t)
	check(m.sources[0].Attach(m.ctx, file("minutes", content, "key")))
	m.wantOnlyFile(t, content)
}

func checkOldFileIsMended(t *testing.T, c Config, beside fs.FS) {
	var old struct {
		Written time.Time
		States  map[string]string
	}
	check(json.Unmarshal(must(fs.ReadFile(beside, "notes.json")), &old))
	r := newRigAt(t, func() (kv.DB, error) {
		return must(must(c.complete()).openEmbedded(t.Context()))[0], nil
	}, c, time.Until(old.Written))
	files := func() []Message {
		return slices.DeleteFunc(r.all(), func(m Message) bool { return m.Attachment == nil })
	}
	before, content := files(), bytes.Repeat([]byte("w"), 700)
	r.losePiece(content)
	source := r.resume(must(message.ParseState(old.States["last"])))
	for range 2 {
		check(source.Attach(r.ctx, file("whole.txt", content, "whole")))
	}
	after := files()
	if got, err := io.ReadAll(must(r.OpenAttachment(r.ctx, after[0].Ref))); len(after) != 1 || after[0].ID != before[0].ID || !bytes.Equal(got, content) {
		t.Errorf("the files were %v and are %v, and reading gave %v", Refs(before), Refs(after), err)
	}
}

func TestARepeatMendsAFileOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, format := range []int{3, 5} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			dir, beside := oldInbox(t, format, "embedded")
			checkOldFileIsMended(t, Config{Dir: dir}, beside)
		})
	}
}
