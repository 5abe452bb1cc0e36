package inbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/keys"
)

// pretended is three machines over pipes, of which each leads the shard with its number. A Remote is told of the first alone.
type pretended struct {
	*Remote
	mu     sync.Mutex
	faults map[string]string
	conns  map[string][]net.Conn
	served []string // the machine of each call
	answer func(http.ResponseWriter, *http.Request)
}

var pretendedPlaces = []string{"m1:1", "m2:1", "m3:1"}

func pretend(t *testing.T) *pretended {
	remote := NewRemote("http://m1:1", "token")
	remote.findAmong(originsOf("http", pretendedPlaces[:1]), func(told routes) []origin { return originsOf("http", told.APIs) })
	return pretendFor(t, remote)
}

func pretendFor(t *testing.T, remote *Remote) *pretended {
	p := &pretended{Remote: remote, faults: map[string]string{}, conns: map[string][]net.Conn{}}
	p.answer = func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "null") }
	listener := &pipedMachines{ctx: t.Context(), calls: make(chan net.Conn)}
	p.transport.DialContext = func(ctx context.Context, _, place string) (net.Conn, error) {
		if fault := p.fault(place); fault == "killed" {
			return nil, errors.New("refused")
		} else if fault == "behind a firewall" {
			<-t.Context().Done()
			return nil, ctx.Err()
		}
		near, far := net.Pipe()
		context.AfterFunc(t.Context(), func() { near.Close() })
		p.mu.Lock()
		p.conns[place] = append(p.conns[place], far)
		p.mu.Unlock()
		select {
		case listener.calls <- far:
			return near, nil
		case <-t.Context().Done():
			return nil, net.ErrClosed
		}
	}
	p.transport.DialTLSContext = p.transport.DialContext
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: p}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { p.Close(); time.Sleep(time.Minute) })
	return p
}

func (p *pretended) fault(place string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.faults[place]
}

func (p *pretended) inflict(place, fault string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.faults[place] = fault; fault == "killed" {
		for _, conn := range p.conns[place] {
			conn.Close()
		}
	}
}

func (p *pretended) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	own := routes{Shards: 3, Leads: []int{1 + slices.Index(pretendedPlaces, r.Host)}, Reaches: []int{1, 2, 3}, APIs: pretendedPlaces, Peers: pretendedPlaces}
	if own.Machine = own.Leads[0]; p.fault("m1:1") == "removed" && r.Host != "m1:1" {
		own.Removed, own.APIs = []int{1}, pretendedPlaces[1:]
	}
	switch fault := p.fault(r.Host); {
	case fault == "hung" || fault == "cut off from its peers" && r.URL.Path != "/v1/machines":
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	case r.URL.Path == "/v1/machines":
		if fault != "" && fault != "removed" {
			own.Leads, own.Reaches = nil, nil
		}
		_ = json.NewEncoder(w).Encode(own)
	default:
		p.mu.Lock()
		p.served = append(p.served, r.Host)
		p.mu.Unlock()
		p.answer(w, r)
	}
}

// learn makes a call, and waits until every machine has been asked.
func (p *pretended) learn(t *testing.T) {
	must(p.Status(t.Context()))
	time.Sleep(askEvery)
	p.served = nil
}

func streamIn(shard int) StreamID { return StreamID{14: byte(shard - 1)} }

func TestEachCallGoesToItsShardsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ctx := pretend(t), t.Context()
		p.learn(t)
		for shard := 1; shard <= 3; shard++ {
			p.served = nil
			must(p.Next(ctx, "desk", Step{Shard: shard}))
			must(p.Reply(ctx, streamIn(shard), nil, "key"))
			_, _ = p.ReplyAll(ctx, []Outgoing{{Stream: streamIn(shard), Key: "key"}})
			check(p.Delete(ctx, must(store.ParseRef(fmt.Sprintf("%d-0123abcd", 30+shard-1)))))
			if want := slices.Repeat(pretendedPlaces[shard-1:shard], 4); !slices.Equal(p.served, want) {
				t.Errorf("the calls of shard %d went to %v", shard, p.served)
			}
		}
	})
}

func TestAWaitingCallLeavesAMachineThatFails(t *testing.T) {
	for _, fault := range []string{"killed", "hung", "cut off from its peers"} {
		for shard, place := range pretendedPlaces[:2] {
			synctest.Test(t, func(t *testing.T) {
				p := pretend(t)
				p.learn(t)
				usual, failedAt := p.answer, time.Now().Add(30*time.Second)
				p.answer = func(w http.ResponseWriter, r *http.Request) {
					if _, _ = io.Copy(io.Discard, r.Body); r.Host == place {
						time.Sleep(time.Until(failedAt))
						p.inflict(place, fault)
						<-r.Context().Done()
					}
					usual(w, r)
				}
				_, err := p.Next(t.Context(), "desk", Step{Shard: shard + 1, Wait: time.Minute})
				if late := time.Since(failedAt); err != nil || late < 0 || late > askEvery+leastSilence+2*askStep {
					t.Errorf("%v after %s was %s: %v", late, place, fault, err)
				}
			})
		}
	}
}

// Removed machines that come back together from snapshots know only each other, and serve.
func TestARemovedMachineGetsNoCallEvenIfItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pretend(t)
		p.inflict("m1:1", "removed")
		p.learn(t)
		must(p.Reply(t.Context(), streamIn(1), nil, "key"))
		p.answer = func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
		if _, err := p.Reply(t.Context(), streamIn(1), nil, "key"); err == nil || slices.Contains(p.served, "m1:1") {
			t.Errorf("the calls went to %v: %v", p.served, err)
		}
	})
}

func TestAMachineThatTheServiceCannotReachCostsItNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pretend(t)
		p.inflict("m2:1", "behind a firewall")
		for range 100 {
			start := time.Now()
			if must(p.Next(t.Context(), "desk", Step{Shard: 2})); time.Since(start) > 0 {
				t.Fatalf("a call took %v", time.Since(start))
			}
			time.Sleep(askStep)
		}
	})
}

func TestFilesOutliveTheirMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, content := pretend(t), bytes.Repeat([]byte("0123456789"), 100_001)
		p.learn(t)
		var posted []byte
		p.answer = func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/attachment") {
				w.Header().Set("Content-Length", fmt.Sprint(len(content)))
				if _, _ = w.Write(content[:500_003]); r.Host == "m2:1" {
					p.inflict(r.Host, "killed")
				}
				_, _ = w.Write(content[500_003:])
				return
			} else if r.Method == http.MethodPost && r.Host == "m3:1" {
				_, _ = io.CopyN(io.Discard, r.Body, 1000)
				p.inflict(r.Host, "killed")
			} else if r.Method == http.MethodPost {
				posted, _ = io.ReadAll(r.Body)
			}
			_, _ = io.WriteString(w, "null")
		}
		file := must(p.OpenAttachment(t.Context(), must(store.ParseRef("1-0123abcd"))))
		defer file.Close()
		_, err := p.ReplyFile(t.Context(), streamIn(3), Attachment{"plan", int64(len(content))}, bytes.NewReader(content), "key")
		if got, unread := io.ReadAll(file); errors.Join(err, unread) != nil || !bytes.Equal(got, content) || !bytes.Equal(posted, content) {
			t.Errorf("%d bytes came down (%v), and %d went up (%v)", len(got), unread, len(posted), err)
		} else if p.fault("m2:1") == "" || p.fault("m3:1") == "" {
			t.Error("a file did not go to its leader first")
		}
	})
}

func TestACallInDoubtIsRepeatedOnlyIfThatIsSafe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pretend(t)
		p.learn(t)
		p.answer = func(w http.ResponseWriter, r *http.Request) {
			if r.Host == "m1:1" {
				panic(http.ErrAbortHandler)
			}
			http.Error(w, `{"code": "not_found"}`, http.StatusNotFound)
		}
		if _, err := p.AddToken(t.Context(), "alice", false); err == nil || len(p.served) != 1 {
			t.Errorf("a token was added at %v: %v", p.served, err)
		}
	})
	for place, want := range map[int]error{0: nil, 1: ErrNotFound} {
		synctest.Test(t, func(t *testing.T) {
			p := pretend(t)
			p.learn(t)
			p.answer = func(w http.ResponseWriter, r *http.Request) {
				if r.Host == "m1:1" { // it has deleted the message
					panic(http.ErrAbortHandler)
				}
				http.Error(w, `{"code": "not_found"}`, http.StatusNotFound)
			}
			if err := p.Delete(t.Context(), must(store.ParseRef(fmt.Sprintf("%d-0123abcd", 3+place)))); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

func TestAReporterLearnsOfMachinesUnlessItComesThroughTunnels(t *testing.T) {
	told := routes{Reporters: []string{"a.test:1", "new.test:1"}}
	for places, want := range map[string]int{"a.test:1,b.test:1": 2, "localhost:1,localhost:2": 0} {
		remote := must(NewPinnedRemote(keys.Generate().ID().String()+"@"+places, "secret"))
		var stored string
		remote.OnNewKey(func(address string) { stored = address })
		offered := remote.pin.offered(told)
		remote.finder.add(offered)
		if remote.tellOfNewAddress(); len(offered) != want || strings.HasSuffix(stored, places+",new.test:1") != (want > 0) {
			t.Errorf("a reporter at %s is offered %v, and stores %q", places, offered, stored)
		}
	}
}

func FuzzRoutes(f *testing.F) {
	f.Add([]byte(`{"shards":2,"leads":[1],"reaches":[1,2],"reporters":["a.test:1"]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		places := append([]string{"first.test:1"}, parseRoutes(text).Reporters...)
		if remote, err := NewPinnedRemote(pinnedAddress(keys.FromSeed([32]byte{1}).ID(), places), "secret"); err != nil || !slices.Equal(remote.pin.places, places) {
			t.Errorf("the places %q cannot be stored: %v", places, err)
		}
	})
}

func TestAnUploadThatCanSeekOutlivesAMachineThatIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		refuser, code string
		posts         int
		saved         bool
	}{
		"its leader is cut off": {"m3:1", "unavailable", 2, true},
		"none can serve":        {"", "unavailable", mostRefusals, false},
		"the inbox is held":     {"", "held", 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, content, posts := pretend(t), bytes.Repeat([]byte("0123456789"), 100_001), 0
			p.learn(t)
			p.answer = func(w http.ResponseWriter, r *http.Request) {
				if got, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
					if posts++; !bytes.Equal(got, content) {
						t.Errorf("%s: %d bytes have come", name, len(got))
					} else if c.refuser == "" || r.Host == c.refuser {
						http.Error(w, fmt.Sprintf(`{"code": %q}`, c.code), http.StatusServiceUnavailable)
						return
					}
				}
				_, _ = io.WriteString(w, "null")
			}
			_, err := p.ReplyFile(t.Context(), streamIn(3), Attachment{"plan", int64(len(content))}, bytes.NewReader(content), "key")
			if err == nil != c.saved || posts != c.posts {
				t.Errorf("%s: %d posts gave %v", name, posts, err)
			}
		})
	}
}

func TestAnUploadThatCanSeekLeavesAHungMachineAsSoonAsAnyCall(t *testing.T) {
	for name, c := range map[string]struct {
		wrap        func(io.Reader) io.Reader
		least, most time.Duration
	}{
		"it can seek": {func(r io.Reader) io.Reader { return r }, leastSilence, 3*time.Second + askStep},
		"it cannot":   {func(r io.Reader) io.Reader { return io.MultiReader(r) }, desertedTransfer, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, content := pretend(t), bytes.Repeat([]byte("0123456789"), 100_001)
			p.learn(t)
			var hang sync.Once
			p.answer = func(w http.ResponseWriter, r *http.Request) {
				if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodPost {
					hang.Do(func() { p.inflict(r.Host, "hung") })
				}
				if p.fault(r.Host) == "hung" {
					<-r.Context().Done()
				}
				_, _ = io.WriteString(w, "null")
			}
			start := time.Now()
			_, err := p.ReplyFile(t.Context(), streamIn(3), Attachment{"plan", int64(len(content))}, c.wrap(bytes.NewReader(content)), "key")
			if took := time.Since(start); took < c.least || took > c.most || (err == nil) != (c.least == leastSilence) {
				t.Errorf("%s: after %v: %v", name, took, err)
			}
		})
	}
}
