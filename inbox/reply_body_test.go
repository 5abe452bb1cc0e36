package inbox

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACallerMayChangeTheBodiesThatItIsGiven(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "hello"))
	check(source.Close())
	id := source.State().ID()
	must(r.Reply(r.ctx, id, []byte("noon"), ""))
	clear(must(r.Replies(r.ctx, id, 0, 0))[0].Body)
	clear(r.all()[0].Body)
	clear(must(r.ReadStream(r.ctx, id, Ref{}, 0))[0].Body)
	r.wantTexts("hello")
	if got := must(r.resume(source.State()).Receive(r.ctx)).Body; string(got) != "noon" {
		t.Errorf("the source got %q", got)
	}
}
