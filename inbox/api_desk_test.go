package inbox

import (
	"slices"
	"testing"
)

func testDigestsAndStarts(t *testing.T, r *rig) {
	operator, short, long := r.remote(), r.source(), r.source()
	narrow := NewRemote(operator.base, must(operator.AddToken(r.ctx, "reporter", false)))
	defer narrow.Close()
	var before Digests
	expectChange := func(what string) {
		t.Helper()
		var listed Digests
		for _, stream := range must(narrow.Streams(r.ctx, StreamID{}, 0)) {
			listed.Add(stream)
		}
		if told := must(narrow.Digests(r.ctx)); told != listed || told == before {
			t.Errorf("after %s, the digests are as listed: %t, and as before: %t", what, told == listed, told == before)
		}
		before = listed
	}
	check(r.send(short, "one", "two"))
	check(r.send(long, string(noise(startsBytes+1))))
	expectChange("messages")

	ids := []StreamID{long.State().ID(), {1}, short.State().ID()}
	starts, withheld := must(operator.Starts(r.ctx, ids)), must(narrow.Starts(r.ctx, ids))[2]
	if len(starts[0])+len(starts[1]) > 0 || len(starts[2]) != 2 || string(starts[2][1].Body) != "two" || !withheld[1].Withheld || len(withheld[1].Body) > 0 {
		t.Errorf("the starts have %d, %d and %v, and a reporter gets %v", len(starts[0]), len(starts[1]), starts[2], withheld)
	}
	_, err := narrow.Starts(r.ctx, slices.Repeat(ids[:1], MaxStarts+1))
	r.wantError(err, errBadRequest)

	reply := must(r.Post(r.ctx, Outgoing{Stream: ids[2], Body: []byte("thanks")}))
	expectChange("a reply")
	if passed := (Stream{Replies: 1, RepliesTaken: 1}); StreamSum(passed) == StreamSum(Stream{Replies: 1}) {
		t.Error("a reply that its source has passed changes no sum")
	}
	check(r.Withdraw(r.ctx, ids[2], reply))
	expectChange("a withdrawal")
	check(r.Delete(r.ctx, starts[2][0].Ref))
	expectChange("a deletion")
	check(r.Ban(r.ctx, ids[2], true))
	expectChange("a ban")
}

func testNotesLastWhileReportersLook(t *testing.T, r *rig) {
	remote := r.remote()
	note := must(remote.Post(r.ctx, Outgoing{Stream: NotesStream, Key: "first", Body: []byte("first")}))
	for range 5 {
		r.pass(150 * day)
		must(remote.Digests(r.ctx))
	}
	if notes := must(remote.Replies(r.ctx, NotesStream, 0, 0)); len(notes) != 1 || string(notes[0].Body) != "first" {
		t.Fatalf("after two years the notes are %v", notes)
	}
	check(remote.Withdraw(r.ctx, NotesStream, note))
	r.pass(500 * day)
	r.pass(10 * day)
	r.wantEmpty()
	must(remote.Post(r.ctx, Outgoing{Stream: NotesStream, Key: "again", Body: []byte("again")}))
	if notes := must(remote.Replies(r.ctx, NotesStream, 0, 0)); len(notes) != 1 || string(notes[0].Body) != "again" {
		t.Errorf("after their stream has ended, new notes are %v", notes)
	}
}
