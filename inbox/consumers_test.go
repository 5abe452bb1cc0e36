package inbox

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// consumerCalls are those that an Inbox and a Remote have in common.
type consumerCalls interface {
	Next(context.Context, string, Step) ([]Message, error)
	Skip(context.Context, string) error
	ConsumerNow(context.Context, string) (AsOf, error)
	SkipAsOf(context.Context, string, AsOf) error
	DropConsumer(context.Context, string) error
}

func testConsumers(t *testing.T, r *rig) {
	for _, in := range []consumerCalls{r, r.remote()} {
		source := r.source()
		check(r.send(source, "1", "2", "3"))
		afterThree := must(in.ConsumerNow(r.ctx, "b.2"))
		check(r.send(source, "4"))
		all := r.all()
		want := func(name string, step Step, want []Message) {
			t.Helper()
			if got := must(in.Next(r.ctx, name, step)); !reflect.DeepEqual(got, want) {
				t.Fatalf("%s was given %v, want %v", name, got, want)
			}
		}
		want("a", Step{Limit: 2}, all[:2])
		want("a", Step{Ack: []Ref{all[1].Ref.Short()}}, slices.Concat(all[:1], all[2:]))
		check(in.SkipAsOf(r.ctx, "b.2", afterThree))
		want("b.2", Step{}, all[3:])
		check(in.Skip(r.ctx, "c"))
		want("c", Step{Wait: time.Millisecond}, []Message{})
		if names := must(r.Status(r.ctx)).Consumers; !slices.Equal(names, []string{"a", "b.2", "c"}) {
			t.Errorf("the consumers are %q", names)
		}
		check(in.DropConsumer(r.ctx, "c"))
		want("c", Step{}, all)

		// A wait ends with the next message, and its deletions do not wait.
		waited := make(chan []Message)
		go func() { waited <- must(in.Next(r.ctx, "a", Step{Ack: Refs(all), Delete: true, Wait: time.Hour})) }()
		r.eventually("the messages are deleted", func() bool { return len(r.all()) == 0 })
		check(r.send(source, "5"))
		last := <-waited
		want("b.2", Step{}, last)
		want("a", Step{Ack: Refs(last), Delete: true}, []Message{})

		for name, step := range map[string]Step{"a b": {}, "a/b": {}, "a": {Shard: len(r.databases()) + 1}, "b": {Ack: []Ref{{Number: 1}}}} {
			_, err := in.Next(r.ctx, name, step)
			r.wantError(err, errBadRequest)
		}
		check(errors.Join(in.DropConsumer(r.ctx, "a"), in.DropConsumer(r.ctx, "b.2")))
	}
	r.wantEmpty()
}

func TestAPlaceOrANumberAloneIsRefused(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.source().Attach(r.ctx, file("kept", noise(10), "")))
	m := r.all()[0]
	must(r.Reply(r.ctx, m.Stream, []byte("kept"), ""))
	fill := strings.NewReplacer("STREAM", m.Stream.String(), "CURSOR", fmt.Sprint(m.Ref.Place()))
	for call, step := range map[string]string{
		"GET messages?after=CURSOR&wait=60":                   "CHANGELOG.md",
		"GET messages":                                        "CHANGELOG.md",
		"DELETE messages?through=CURSOR":                      "CHANGELOG.md",
		"DELETE messages/CURSOR":                              "not a ref",
		"GET messages/CURSOR/attachment":                      "not a ref",
		"GET streams/STREAM/messages?after=CURSOR&restored=1": "not a ref",
		"GET streams/STREAM/messages?after=0":                 "not a ref",
		"DELETE streams/STREAM?through=CURSOR":                "through",
		"DELETE streams/STREAM/replies/1":                     "its number and its key",
		"PUT consumers/desk?skip=CURSOR":                      "skip=all",
		`POST replies [{"stream":"STREAM","key":"a","file":{"name":"a","cursor":CURSOR}}]`:              "cursor",
		`POST replies [{"stream":"STREAM","key":"a","file":{"name":"a","stream":"STREAM","number":1}}]`: "its number and its key",
	} {
		parts := append(strings.Fields(fill.Replace(call)), "")
		if answer := r.ask(parts[0], parts[1], parts[2]); answer.Code != http.StatusBadRequest || !strings.Contains(answer.Body.String(), step) {
			t.Errorf("%s gave %d %s", call, answer.Code, answer.Body)
		}
	}
	if left := r.summary(m.Stream); left.Messages != 1 || left.Replies != 1 || left.ReplyBytes == 0 {
		t.Errorf("the stream is %+v", left)
	}
	for _, path := range []string{"streams/STREAM/messages", "streams/STREAM/replies?after=0"} {
		if answer := r.ask(http.MethodGet, fill.Replace(path), ""); !strings.Contains(answer.Body.String(), `"ref"`) {
			t.Errorf("%s gave %d %s", path, answer.Code, answer.Body)
		}
	}
}

func TestAStepThatIsNotUnderstoodDoesNothing(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "kept"))
	ref := fmt.Sprintf("%q", r.all()[0].Ref)
	for rest, want := range map[string]int{
		`], "delete": true, "delete": false}`: 400, `], "deleet": true}`: 400, `], "wait": -1}`: 400, `], "limit": 1.5}`: 400, `]} {}`: 400,
		`, null]}`: 400, `, 7]}`: 400, `, "7"]}`: 400, `], "shard": 2}`: 400, strings.Repeat(","+ref, MaxPage) + `]}`: 413,
	} {
		if answer := r.ask(http.MethodPost, "consumers/a/next", `{"ack": [`+ref+rest); answer.Code != want {
			t.Errorf("%.40s gave %d %s", rest, answer.Code, answer.Body)
		}
	}
	for _, call := range [][2]string{{"POST", "a/next?wait=1"}, {"PUT", "a"}, {"PUT", "a?skip="}, {"PUT", "a?skip=1&skip=all"}, {"PUT", "a?skip=-1"}} {
		if answer := r.ask(call[0], "consumers/"+call[1], ""); answer.Code != http.StatusBadRequest {
			t.Errorf("%s gave %d %s", call, answer.Code, answer.Body)
		}
	}
	if answer := r.ask(http.MethodPost, "consumers/a/next", ""); !strings.Contains(answer.Body.String(), ref) {
		t.Errorf("a step without a body gave %d %s", answer.Code, answer.Body)
	}
}

// There is memory for two pages.
func TestCallersThatWaitHoldNoMemoryForPages(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{Memory: leastMemory})
	source := r.source()
	check(r.send(source, "first"))
	_, remote := r.serveAPI()
	var waiting sync.WaitGroup
	for i := range 8 {
		waiting.Go(func() { must(remote.Next(r.ctx, fmt.Sprint(i), Step{Ack: Refs(r.all()[:1]), Wait: time.Hour})) })
	}
	r.eventually("all of them wait", func() bool { return len(must(r.Status(r.ctx)).Consumers) == 8 })
	must(remote.ReadStream(r.ctx, source.State().ID(), Ref{}, 0))
	check(r.send(source, "second"))
	waiting.Wait()
}

func FuzzStep(f *testing.F) {
	f.Add([]byte(`{"ack":["17-5b0e7c1d"],"delete":true,"shard":1,"limit":10,"wait":1e300}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if step, err := parseStep(body); len(step.Ack) > MaxPage || step.Wait < 0 || step.Wait > maxWait || err != nil && !reflect.DeepEqual(step, Step{}) {
			t.Errorf("got %+v, and %v", step, err)
		}
	})
}
