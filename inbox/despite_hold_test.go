package inbox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store"
)

func (r *rig) despiteHolds() context.Context {
	return DespiteHold(r.ctx, func(Hold) bool { return true })
}

// changer is an Inbox or a Remote.
type changer interface {
	Post(context.Context, Outgoing) (Ref, error)
	PostFile(context.Context, Outgoing, Attachment, io.Reader) (Ref, error)
	ReplyAll(context.Context, []Outgoing) ([]Sent, error)
	Withdraw(context.Context, StreamID, Ref) error
	WithdrawByKey(context.Context, StreamID, string) error
	Delete(context.Context, Ref) error
	DeleteStream(context.Context, StreamID) error
	Ban(context.Context, StreamID, bool) error
}

func TestAHeldInboxConfirmsNoChangeUnlessItsCallerKnowsOfTheHold(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]InitOptions{"alone": {}, "replicated": {Peers: peerAddresses(3), Shards: 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newQuietInbox(t, options)
			m.sendRound()
			m.stopSources()
			var replies []Ref
			messages := m.all()
			for _, message := range messages {
				replies = append(replies, must(m.Post(m.ctx, Outgoing{Stream: message.Stream, Key: "old", Body: []byte("text")})))
			}
			check(m.store.Hold(m.ctx, Copied))
			knowing := DespiteHold(m.ctx, func(hold Hold) bool { return hold.Cause == Copied })
			unwilling := DespiteHold(m.ctx, func(Hold) bool { return false })
			callers, done := []changer{m.Inbox, m.remote()}, map[StreamID]bool{}
			for i, message := range messages {
				in, id := callers[i%2], message.Stream
				if done[id] {
					continue
				}
				done[id] = true
				for number, change := range []func(context.Context) error{
					func(ctx context.Context) error {
						return second(in.Post(ctx, Outgoing{Stream: id, Key: "text", Body: []byte("text")}))
					},
					func(ctx context.Context) error {
						return second(in.PostFile(ctx, Outgoing{Stream: id, Key: "file"}, Attachment{"file", 4}, strings.NewReader("file")))
					},
					func(ctx context.Context) error {
						return second(in.ReplyAll(ctx, []Outgoing{{Stream: id, Key: "batch", Body: []byte("text")}}))
					},
					func(ctx context.Context) error { return in.Withdraw(ctx, id, replies[i]) },
					func(ctx context.Context) error { return in.WithdrawByKey(ctx, id, "text") },
					func(ctx context.Context) error { return in.Delete(ctx, message.Ref) },
					func(ctx context.Context) error { return in.DeleteStream(ctx, id) },
					func(ctx context.Context) error { return in.Ban(ctx, id, true) },
				} {
					before := m.summary(id)
					m.wantError(change(m.ctx), ErrHeld)
					if m.wantError(change(unwilling), ErrHeld); m.summary(id) != before {
						t.Errorf("change %d was refused, and has made %+v of %+v", number, m.summary(id), before)
					}
					check(change(knowing))
				}
			}
		})
	}
}

func second[T any](_ T, err error) error { return err }

func TestACallThatNamesAnotherHoldChangesNothing(t *testing.T) {
	t.Parallel()
	m := newQuietInbox(t, InitOptions{})
	m.sendRound()
	ref := m.all()[0].Ref
	check(m.store.Hold(m.ctx, Copied))
	request, answer := httptest.NewRequest(http.MethodDelete, "/v1/messages/"+ref.String(), nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	request.Header.Set(holdHeader, "another")
	if m.Handler(testToken).ServeHTTP(answer, request); !strings.Contains(answer.Body.String(), `"held"`) {
		t.Errorf("the answer is %d %s", answer.Code, answer.Body)
	}
}

func TestConnectTakesNoTrialForItsInbox(t *testing.T) {
	all := []int{1, 2}
	real := routes{Shards: 2, Leads: []int{1}, Reaches: all, Machine: 1, Syncs: 5000, Peers: []string{"real:1", "other:1", "more:1"}, Address: "tips:1"}
	held := routes{Shards: 2, Leads: all, Reaches: all, Machine: 1, Syncs: 4000, Peers: []string{"trial:1", "other:1", "third:1"}, Address: "tips:1", Held: true}
	resumed := routes{Shards: 2, Leads: all, Reaches: all, Machine: 2, Removed: []int{1}, Syncs: 5000 + store.EraSyncs, Peers: held.Peers, Address: "trial:2"}
	for _, trial := range []routes{held, resumed} {
		synctest.Test(t, func(t *testing.T) {
			f := finder{offered: func(routes) []origin { return nil }, address: "tips:1"}
			f.settled, f.settle = context.WithCancel(t.Context())
			f.ask = func(_ context.Context, at origin) (routes, error) {
				if at.host == "trial:1" {
					return trial, nil
				}
				time.Sleep(leastSilence / 2)
				return real, nil
			}
			f.add(originsOf("https", []string{"trial:1", "real:1"}))
			done := f.use()
			f.awaitSettled(t.Context())
			first := f.choose(2, nil)
			if f.leave(first); first.host != "real:1" || f.choose(2, nil) != first || f.choose(2, []*entrance{first}) != nil {
				t.Errorf("it calls %s first, or falls back on the trial at %s", first.host, trial.Address)
			}
			done()
			f.close()
			time.Sleep(longestAsk)
		})
	}
}

func TestConnectFollowsAnInboxWhoseAddressHasMoved(t *testing.T) {
	all := []int{1}
	moved := routes{Shards: 1, Leads: all, Reaches: all, Machine: 2, Peers: []string{"stays:1", "b:1", "c:1"}, Address: "new:1"}
	for name, former := range map[string]routes{
		"a removed machine":                 {Shards: 1, Leads: all, Reaches: all, Machine: 1, Peers: []string{"goes:1", "stays:1", "b:1", "c:1"}, Address: "old:1"},
		"a held trial from before the move": {Shards: 1, Leads: all, Reaches: all, Machine: 1, Peers: []string{"goes:1", "x:1", "y:1"}, Address: "old:1", Held: true},
		"the store that a restore replaces": {Shards: 1, Leads: all, Reaches: all, Machine: 1, Peers: []string{"goes:1", "x:1", "y:1"}, Address: "old:1"},
	} {
		f, told := finder{offered: func(routes) []origin { return nil }, address: "old:1"}, map[string]routes{"goes:1": former, "stays:1": moved}
		f.settled, f.settle = context.WithCancel(t.Context())
		f.ask = func(_ context.Context, at origin) (routes, error) {
			if answer, runs := told[at.host]; runs {
				return answer, nil
			}
			return routes{}, errHung
		}
		f.add(originsOf("https", []string{"goes:1", "stays:1"}))
		for range 2 {
			for _, place := range f.places {
				f.askOnce(t.Context(), place)
			}
			delete(told, "goes:1")
		}
		if chosen := f.choose(1, nil); chosen.host != "stays:1" {
			t.Errorf("it keeps calling %s", name)
		}
	}
}

func TestABatchThatMeetsAResumptionIsSavedWhole(t *testing.T) {
	t.Parallel()
	m := newQuietInbox(t, InitOptions{Shards: 4})
	m.sendRound()
	m.stopSources()
	var batch []Outgoing
	for _, stream := range must(m.Streams(m.ctx, StreamID{}, 0)) {
		batch = append(batch, Outgoing{Stream: stream.ID, Body: []byte("once")})
	}
	for round := range uint64(20) {
		check(m.store.Hold(m.ctx, Copied))
		var resuming sync.WaitGroup
		resuming.Go(func() { check(m.resumeAs(Latest)) })
		results, err := m.ReplyAll(m.ctx, batch)
		for errors.Is(err, ErrHeld) {
			results, err = m.ReplyAll(m.ctx, batch)
		}
		resuming.Wait()
		for _, sent := range must(results, err) {
			if sent.Err != nil || sent.Number != round+1 {
				t.Fatalf("reply %d has become number %d, with %v", round+1, sent.Number, sent.Err)
			}
		}
	}
}

func TestAMachineThatHasRunATrialHoldsNoInboxThatItJoins(t *testing.T) {
	t.Parallel()
	m := newQuietInbox(t, InitOptions{Peers: peerAddresses(3)})
	m.stopSources()
	var backup bytes.Buffer
	m.backUpTo(&backup)
	last := m.machines[2]
	dir := last.config.Dir
	check(last.Close())
	check(os.Rename(dir, dir+".real"))
	check(Restore(m.ctx, Config{Dir: dir, Alone: true}, &backup))
	c := settingsIn(dir)
	c.Address = "trial.test:1"
	trial := &rig{Inbox: must(Open(m.ctx, c)), t: t, ctx: m.ctx, config: c}
	check(errors.Join(trial.resumeAs(WentBackSendReplies), trial.Close(), os.RemoveAll(dir), os.RemoveAll(filepath.Join(dir+".real", storeDir)), os.Rename(dir+".real", dir)))
	last.run()
	m.eventually("all to be current", func() bool { return len(must(m.Replicas(m.ctx)).Problems) == 0 || must(m.Status(m.ctx)).Held != nil })
	if hold := must(m.Status(m.ctx)).Held; hold != nil {
		t.Errorf("the inbox is held as %v", hold.Cause)
	}
}

func TestConnectKeepsToItsInboxThroughACutBesideAHeldTrial(t *testing.T) {
	all := []int{1}
	real := routes{Shards: 1, Leads: all, Reaches: all, Machine: 1, Peers: []string{"real:1", "real:2"}, Address: "tips:1"}
	trial := routes{Shards: 1, Leads: all, Reaches: all, Machine: 1, Peers: []string{"trial:1", "trial:2"}, Address: "tips:1", Held: true}
	told := map[string]routes{"trial:1": trial, "real:1": real, "real:2": real}
	f := finder{offered: func(r routes) []origin { return originsOf("https", r.Peers) }, address: "tips:1"}
	f.settled, f.settle = context.WithCancel(t.Context())
	f.ask = func(_ context.Context, at origin) (routes, error) {
		if answer, runs := told[at.host]; runs {
			return answer, nil
		}
		return routes{}, errHung
	}
	f.add(originsOf("https", []string{"trial:1", "real:1", "real:2"}))
	for range 3 {
		for _, place := range slices.Clone(f.places) {
			f.askOnce(t.Context(), place)
		}
		told = map[string]routes{"trial:1": trial}
	}
	if hosts, _ := f.takeGrowth(); f.choose(1, nil).host == "trial:1" || !slices.Contains(hosts, "real:2") {
		t.Errorf("it calls %s, and knows %q", f.choose(1, nil).host, hosts)
	}
}

func TestShortCallsWaitForSilentMachinesOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := finder{address: "tips:1"}
		f.settled, f.settle = context.WithCancel(t.Context())
		for range 3 {
			short, cancel := context.WithTimeout(t.Context(), leastSilence/2)
			f.awaitSettled(short)
			cancel()
		}
		if f.settled.Err() == nil {
			t.Error("each call waits anew")
		}
	})
}
