package inbox

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/fields"
	"lanternpost/internal/message"
)

const tagShown, tagRecent = 18, 19

// helloWith connects as a state does, but with other additions in place of its marks.
func (r *rig) helloWith(state message.State, additions message.Additions, more ...message.Frame) *tls.Conn {
	conn := must(message.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	r.t.Cleanup(func() { conn.Close() })
	hello := state.HelloFrame(conn)
	for tag, value := range fields.List(hello.Payload).All() {
		if tag != tagShown {
			additions = additions.With(tag, []byte(value))
		}
	}
	hello.Payload = additions
	check(message.WriteFrames(conn, append([]message.Frame{hello}, more...)...))
	return conn
}

func showing(marks ...message.Mark) message.Additions {
	return message.Additions(nil).WithShown(message.SetOf(marks...), message.Reader{})
}

func progressWith(additions message.Additions) message.Frame {
	return message.Frame{Kind: message.KindProgress, Fields: message.Progress{}, Payload: additions}
}

// expect reads a frame of each kind, and returns the last mark frame among them.
func (r *rig) expect(conn net.Conn, kinds ...message.Kind) (last message.Replacement) {
	r.t.Helper()
	for _, want := range kinds {
		kind, body, err := message.ReadFrame(conn, anyFrame)
		if check(err); kind != want {
			r.t.Fatalf("got a frame of kind %d, want %d: %x", kind, want, body)
		} else if kind == message.KindMark {
			last = must(message.ParseReplacement(body))
		}
	}
	return last
}

func TestAMarkPrecedesWhateverDependsOnIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	state := r.newState()
	conn := r.helloWith(state, showing())
	last := r.expect(conn, message.KindMark, message.KindWelcome)
	replacedBefore := func(kinds ...message.Kind) {
		t.Helper()
		next := r.expect(conn, append([]message.Kind{message.KindMark}, kinds...)...)
		if next.Newest.Count <= last.Newest.Count || next.Checked != message.SetOf(last.Newest) {
			t.Errorf("after %+v came %+v", last, next)
		}
		last = next
	}
	check(message.WriteFrames(conn, messageFrame([]byte("text"))))
	replacedBefore(message.KindReceipt)
	r.postMany(state.ID(), 1, "reply")
	replacedBefore(message.KindReply)

	upload := state
	upload.Attachment, upload.Saved = message.AttachmentID{1}, message.Position{}
	uploaded := r.expect(r.helloWith(upload, showing(), attachmentStart(0)), message.KindTally, message.KindMark, message.KindWelcome, message.KindReceipt)
	check(message.WriteFrames(conn, progressWith(showing(uploaded.Newest))))
	if answer := r.expect(conn, message.KindTally, message.KindMark); answer != (message.Replacement{Newest: uploaded.Newest, Checked: message.SetOf(last.Newest)}) {
		t.Errorf("an upload's mark was answered with %+v", answer)
	}
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindProgress, Fields: message.Progress{Confirm: true}}))
	r.expect(conn, message.KindWelcome) // nothing has changed

	check(message.WriteFrames(conn, progressWith(showing(last.Newest.Next())), messageFrame([]byte("unsaved"))))
	r.wantError(refusalOn(conn), message.ErrRecall)
	if count := r.summary(state.ID()).Messages; count != 2 {
		t.Errorf("the stream has %d messages", count)
	}
}

// The store has lost a mark of an open connection, as when a database is restored under a running inbox.
func TestRepliesAreReadOnlyForAConnectionWhoseMarksAreKnown(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	state := r.asker()
	conn := r.helloWith(state, showing())
	check(awaitFrame(conn, message.KindWelcome))
	for range r.summary(state.ID()).Replies {
		check(awaitFrame(conn, message.KindReply))
	}
	r.sessionsOf(state.ID(), func(s *session) { s.marks.set = message.SetOf(message.Mark{}.Next()) })
	r.postMany(state.ID(), 1, "reply")
	r.wantError(awaitFrame(conn, message.KindReply), message.ErrRecall)
}

func TestAKeyedMessageSharesItsSyncWithTheWelcome(t *testing.T) {
	t.Parallel()
	key, text := message.KeyFrame([16]byte{1}), messageFrame([]byte("text"))
	whole := encoded(key, text)
	for want, inputs := range map[bool][][]byte{true: {encoded(text), whole}, false: {nil, encoded(key), whole[:len(whole)-1]}} {
		for _, input := range inputs {
			if startsWithMessage(input) != want {
				t.Errorf("%x starts with a message: %v", input, !want)
			}
		}
	}
}

func TestAProgramWithoutMarksIsToldOfAnotherVersion(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	r.wantError(refusalOn(r.helloWith(r.asker(), nil, messageFrame([]byte("text")))), message.ErrVersion)
	r.wantTexts("question")
}

// Whatever a hello shows and recalls, the inbox answers. It vouches only for what it holds, and takes no reply for kept.
func FuzzRecall(f *testing.F) {
	r := newRig(f, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(errors.Join(r.send(source, "tip"), source.Attach(r.ctx, file("a.pdf", noise(10), ""))))
	for range r.postMany(source.State().ID(), 6, "reply") {
		must(source.Receive(r.ctx))
	}
	check(source.Close())
	state := source.State()
	held := state.Recent()
	for _, shown := range []message.Additions{showing(), showing(message.OldMark), showing(message.Mark{}.Next())} {
		f.Add(shown.Get(tagShown), shown.WithRecent(message.Recent{Items: held}).Get(tagRecent))
		f.Add(shown.Get(tagShown), []byte(nil))
	}
	f.Fuzz(func(t *testing.T, shown, recent []byte) {
		r.t, r.ctx = t, t.Context()
		additions := message.Additions(nil).With(tagShown, shown).With(tagRecent, recent)
		if len(additions) > smallFrame-512 {
			return
		}
		conn := r.helloWith(state, additions)
		kind, body, err := message.ReadFrame(conn, anyFrame)
		if kind == message.KindTally {
			kind, body, err = message.ReadFrame(conn, anyFrame)
		}
		check(err)
		if refusal, answer, _ := message.DecodeWithAdditions[message.Refusal](body); kind == message.KindRefusal && refusal.Code == message.ErrLost {
			items := must(additions.Recent()).Items
			for i, has := range must(answer.Remains(len(items))).Has {
				if has != slices.Contains(held, items[i]) && (!has || !slices.ContainsFunc(held, func(own message.Item) bool { return own.Print == items[i].Print })) {
					t.Errorf("the inbox has %+v: %v", items[i], has)
				}
			}
		} else if kind != message.KindMark && kind != message.KindRefusal {
			t.Errorf("the first frame is of kind %d", kind)
		}
		if kept := r.summary(state.ID()).RepliesTaken; kept != 0 {
			t.Errorf("%d replies count as kept", kept)
		}
	})
}

// The state is one that a program without marks has stored, with a stamp in its last reply.
func TestAStampedStatePassesNoReplyThatARestoreBrings(t *testing.T) {
	t.Parallel()
	post := func(r *restorable, id StreamID, key string) Ref {
		return must(r.Post(r.ctx, Outgoing{Stream: id, Body: []byte(key), Key: key}))
	}
	for name, c := range map[string]struct{ before, after func(*restorable, StreamID) }{
		"its last reply is posted again": {
			func(r *restorable, id StreamID) { r.backUp(); post(r, id, "lost"); post(r, id, "last") },
			func(r *restorable, id StreamID) { post(r, id, "new"); post(r, id, "last") },
		},
		"the ID in its place is forgotten": {
			func(r *restorable, id StreamID) { r.backUp(); r.postMany(id, 2, "lost") },
			func(r *restorable, id StreamID) { check(r.Withdraw(r.ctx, id, r.postMany(id, beyondMemory, "new")[1])) },
		},
		"a withdrawal is undone": {
			func(r *restorable, id StreamID) {
				ref := post(r, id, "withdrawn")
				post(r, id, "last")
				r.backUp()
				check(r.Withdraw(r.ctx, id, ref))
			},
			func(*restorable, StreamID) {},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			state := r.asker()
			c.before(r, state.ID())
			conn := r.helloWith(state, showing())
			newest := r.expect(conn, message.KindTally, message.KindMark).Newest
			for state.Taken.Number < 2 {
				kind, body, err := message.ReadFrame(conn, anyFrame)
				if check(err); kind == message.KindReply {
					state.Taken, _, _ = message.Decode[message.Position](body)
				}
			}
			binary.BigEndian.PutUint32(state.Taken.Hash[:], uint32(newest.Count))
			copy(state.Taken.Hash[4:8], newest.Random[:])
			check(awaitFrame(r.helloWith(state, showing(message.OldMark)), message.KindWelcome))
			r.restore()
			c.after(r, state.ID())
			if awaitFrame(r.helloWith(state, showing(message.OldMark)), message.KindWelcome) == nil {
				t.Error("it goes on after a reply that it never had")
			}
		})
	}
}
