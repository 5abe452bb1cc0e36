package inbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

var (
	recipeSeeds = flag.Uint64("recipe-seeds", 2, "how many orders of the operator's recipes to play")
	recipesFrom = flag.Uint64("recipes-from", 0, "the seed of the first such order")
)

// The manual's recipes fall in random order on four machines, while inboxes and tools are killed. After each, the store in
// place has just what it has confirmed, and is held exactly if it was restored or another has served since it did.
// In the end, every store that was ever set aside must start again.
func TestNoOrderOfTheRecipesTakesOneStoreForAnother(t *testing.T) {
	doJob()
	t.Parallel()
	for seed := *recipesFrom; seed < *recipesFrom+*recipeSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := newOperator(t, seed)
			for range 2 {
				recipes := []func(){o.backUp, o.restore, o.putBack, o.grow, o.replaceMachine, o.refill, o.runSpare, o.restart}
				for _, i := range o.random.Perm(len(recipes)) {
					recipes[i]()
					o.work()
				}
			}
			for _, old := range slices.Clone(o.aside) {
				o.putBackOne(old)
			}
		})
	}
}

// life is the model of one store.
type life struct {
	folder   string  // its name while it is aside
	founders []*site // none for a lone one
	members  []*site // the first machine is always one
	texts    []string
	hold     Cause
}

type madeBackup struct {
	path  string
	texts []string
}

type operator struct {
	*rig
	random  *rand.Rand
	sites   []*site
	now     *life
	latest  *life // the last that has served
	aside   []*life
	backups []madeBackup
	made    int
	horizon string // the last that a service has read, of whichever store
}

const recipeShards = 2

func newOperator(t *testing.T, seed uint64) *operator {
	o := &operator{rig: &rig{t: t, ctx: t.Context()}, random: rand.New(rand.NewPCG(seed, 78))}
	for range 4 {
		o.sites = append(o.sites, newSite(t))
	}
	must(Init(o.sites[0].Dir, InitOptions{Address: o.sites[0].Listen, Shards: recipeShards}))
	identity, _, err := o.sites[0].settings().identity()
	o.identity, o.now = must(identity, err), &life{members: o.sites[:1]}
	o.latest = o.now
	o.startAll()
	o.work()
	o.backUp()
	return o
}

func (o *operator) fresh(kind string) string {
	o.made++
	return fmt.Sprint(kind, o.made)
}

func (o *operator) chance() bool { return o.random.IntN(2) == 0 }

// ask repeats a call through a machine's folder until it succeeds.
func (o *operator) ask(s *site, what string, call func(context.Context, *Remote) error) {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.ctx, 2*testkit.Patience)
	defer cancel()
	remote := must(Connect(s.settings()))
	defer remote.Close()
	for err := call(ctx, remote); err != nil; {
		time.Sleep(50 * time.Millisecond)
		next := call(ctx, remote)
		if ctx.Err() != nil {
			o.t.Fatalf("never: %s: %v", what, err)
		}
		err = next
	}
}

func (o *operator) awaitRest() {
	o.t.Helper()
	for _, s := range o.now.members {
		o.ask(s, "rest", func(ctx context.Context, _ *Remote) error {
			here := must(ConnectHere(s.settings()))
			defer here.Close()
			all, err := here.Replicas(ctx)
			if err == nil && o.now.founders != nil && (!all.Settled || len(all.Machines) != len(o.now.members)) {
				return fmt.Errorf("%+v", all)
			}
			return err
		})
	}
}

// startAll looks at the hold first, since a store that is not the latest must not serve for a moment.
func (o *operator) startAll() {
	o.t.Helper()
	for _, s := range o.now.members {
		s.start()
	}
	o.wantHold()
	o.awaitRest()
	o.wantTexts()
}

func (o *operator) stopAll() {
	how, reboots := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[o.random.IntN(2)], o.random.IntN(3) == 0
	for _, s := range o.sites {
		if s.stop(how); reboots {
			s.reboot()
		}
	}
}

func (o *operator) wantHold() (hold *Hold) {
	o.t.Helper()
	o.ask(o.sites[0], "a status", func(ctx context.Context, r *Remote) error {
		status, err := r.Status(ctx)
		hold = status.Held
		return err
	})
	if got := cmp.Or(hold, &Hold{}).Cause; got != o.now.hold {
		o.t.Fatalf("the hold is %q, want %q", got, o.now.hold)
	}
	return hold
}

// wantTexts reads through any machine's folder, as a service that carries its horizon from store to store.
func (o *operator) wantTexts() {
	o.t.Helper()
	var got []string
	o.ask(o.now.members[o.random.IntN(len(o.now.members))], "the texts", func(ctx context.Context, r *Remote) error {
		check(r.horizon.Take(cmp.Or(o.horizon, firstHorizon)))
		if _, err := r.Next(ctx, "desk", Step{}); errors.Is(err, ErrHeld) != (o.now.hold != 0) {
			return fmt.Errorf("a consumer gets %w under the hold %q", err, o.now.hold)
		}
		streams, err := r.Streams(ctx, StreamID{}, 0)
		got = nil
		for _, stream := range streams {
			messages, unread := r.ReadStream(ctx, stream.ID, Ref{}, 0)
			replies, unlisted := r.Replies(ctx, stream.ID, 0, 0)
			for _, m := range messages {
				got = append(got, string(m.Body))
			}
			for _, reply := range replies {
				got = append(got, string(reply.Body))
			}
			err = errors.Join(err, unread, unlisted)
		}
		read, unread := get[map[string]string](ctx, r, "horizon")
		o.horizon = read["horizon"]
		return errors.Join(err, unread)
	})
	if want := slices.Sorted(slices.Values(o.now.texts)); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
		o.t.Fatalf("the store has %q, want %q", got, want)
	}
	o.wantHold()
}

// work resumes a held inbox, and has a new source send a text.
func (o *operator) work() {
	if hold := o.wantHold(); hold != nil {
		o.t.Log("resume")
		o.ask(o.sites[0], "resuming", func(ctx context.Context, r *Remote) error {
			if status, err := r.Status(ctx); err != nil || status.Held == nil {
				return err
			}
			return r.Resume(ctx, WentBackSendReplies, hold.AsOf)
		})
		o.now.hold, o.latest = 0, o.now
	}
	ctx, cancel := context.WithTimeout(o.ctx, 2*testkit.Patience)
	defer cancel()
	state, text := message.NewState(message.Address{Key: o.identity.ID(), HostPort: o.sites[0].Listen}, time.Now()), o.fresh("tip ")
	source := message.OpenAt(ctx, state, message.Route{Dial: func(ctx context.Context, place string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", place)
	}})
	defer source.Close()
	if err := must(source.Send(ctx, []byte(text))).Wait(ctx); err != nil {
		o.t.Fatal(err)
	}
	o.now.texts = append(o.now.texts, text)
	o.wantTexts()
}

func (o *operator) restart() {
	o.t.Log("restart")
	o.stopAll()
	o.startAll()
}

func (o *operator) backUp() {
	o.t.Log("back up")
	var backup bytes.Buffer
	o.ask(o.sites[0], "a backup", func(ctx context.Context, _ *Remote) error {
		backup.Reset()
		return Backup(ctx, o.sites[0].settings(), &backup)
	})
	made := madeBackup{filepath.Join(o.t.TempDir(), "backup.tar"), slices.Clone(o.now.texts)}
	check(os.WriteFile(made.path, backup.Bytes(), 0o600))
	o.backups = append(o.backups, made)
}

// three returns the first machine and two others, in any order.
func (o *operator) three() []*site {
	left := 1 + o.random.IntN(3)
	three := slices.Delete(slices.Clone(o.sites), left, left+1)
	o.random.Shuffle(3, func(i, j int) { three[i], three[j] = three[j], three[i] })
	return three
}

func peersOf(sites []*site) (peers []string) {
	for _, s := range sites {
		peers = append(peers, s.Peer)
	}
	return peers
}

func (o *operator) moveAway(s *site, to string) {
	if exists(s.Dir, storeDir) {
		check(os.Rename(filepath.Join(s.Dir, storeDir), filepath.Join(s.Dir, to)))
	}
}

// exchange stops the inbox, moves its store aside, and gives the next one's machines the keys and settings for that.
func (o *operator) exchange(next *life) {
	o.stopAll()
	o.now.folder = o.fresh("store.old")
	for _, s := range o.now.members {
		o.moveAway(s, o.now.folder)
	}
	o.aside, o.now = append(slices.DeleteFunc(o.aside, func(l *life) bool { return l == next }), o.now), next
	first := o.sites[0].settings()
	check(first.replaceSettings(fmt.Appendf(nil, "peers = %s\n", quote(append([]string{}, peersOf(next.founders)...))), "peers"))
	for _, s := range next.members {
		o.moveAway(s, o.fresh("stale"))
		for name, content := range folderOf(first.Dir) {
			check(os.WriteFile(filepath.Join(s.Dir, name), []byte(content), 0o600))
		}
	}
}

// restore goes onto one machine or three, and is at times taken back before or after its first start.
func (o *operator) restore() {
	o.restoreOnto([][]*site{nil, o.three(), o.three()}[o.random.IntN(3)])
	switch before := o.aside[len(o.aside)-1]; o.random.IntN(4) {
	case 0:
		o.putBackOne(before)
	case 1:
		o.startAll()
		o.putBackOne(before)
	default:
		o.startAll()
	}
}

func (o *operator) restoreOnto(peers []*site) {
	backup := o.backups[o.random.IntN(len(o.backups))]
	o.t.Log("restore", backup.texts, "onto", peersOf(peers))
	next := &life{founders: peers, members: peers, texts: slices.Clone(backup.texts), hold: Restored}
	if peers == nil {
		next.members = o.sites[:1]
	}
	o.exchange(next)
	restore := job{Verb: "restore", Backup: backup.path}
	for _, s := range next.members {
		s.interrupt(restore, []string{"store/draft", "store/RESTORING"}[o.random.IntN(2)], time.Duration(o.random.IntN(3000))*time.Microsecond)
		err := s.do(restore)
		if err != nil && strings.Contains(err.Error(), "its first machines") {
			check(os.Rename(filepath.Join(s.Dir, mapFile), filepath.Join(s.Dir, o.fresh("map"))))
			err = s.do(restore)
		}
		if err != nil && !strings.Contains(err.Error(), ErrHasStore.Error()) { // or else the kill came too late
			o.t.Fatal(err)
		}
	}
}

func (o *operator) putBack() {
	if len(o.aside) == 0 {
		o.restore()
		o.work()
	}
	o.putBackOne(o.aside[o.random.IntN(len(o.aside))])
}

func (o *operator) putBackOne(old *life) {
	o.t.Log("put back", old.folder, "on", peersOf(old.members))
	o.exchange(old)
	for _, s := range old.members {
		check(errors.Join(os.Rename(filepath.Join(s.Dir, old.folder), filepath.Join(s.Dir, storeDir)), os.RemoveAll(filepath.Join(s.Dir, grownFile))))
	}
	if old != o.latest {
		old.hold = max(old.hold, WentBack)
	}
	o.startAll()
}

// grow first goes back to one machine. The others may still have earlier stores and maps.
func (o *operator) grow() {
	if o.now.founders != nil {
		o.backUp()
		o.restoreOnto(nil)
		o.startAll()
		o.work()
	}
	first, peers := o.sites[0], o.three()
	o.t.Log("grow onto", peersOf(peers))
	o.stopAll()
	grow := job{Verb: "grow", Peers: peersOf(peers)}
	first.interrupt(grow, fmt.Sprintf("store/shard-%d/replica", 1+o.random.IntN(recipeShards)), time.Duration(o.random.IntN(2000))*time.Microsecond)
	if err := first.do(job{Verb: "restore", Backup: o.backups[0].path}); err == nil || !strings.Contains(err.Error(), ErrHasStore.Error()) {
		o.t.Fatalf("a restore over the growing store: %v", err)
	} else if !first.settings().isReplicated() {
		check(first.do(grow))
	}
	for _, s := range peers {
		s.unpack(first)
	}
	o.now.founders, o.now.members = peers, peers
	o.startAll()
}

// outsider returns the machine that a replicated inbox does without, and any member but the first machine.
func (o *operator) outsider() (outside, inside *site) {
	if o.now.founders == nil {
		o.grow()
	}
	outside = o.sites[slices.IndexFunc(o.sites, func(s *site) bool { return !slices.Contains(o.now.members, s) })]
	for inside = outside; inside == outside; {
		inside = o.sites[1+o.random.IntN(3)]
	}
	return outside, inside
}

// replaceMachine leaves the old one dead, so that it misses its removal.
func (o *operator) replaceMachine() {
	added, removed := o.outsider()
	o.t.Log("replace", removed.Peer, "with", added.Peer)
	o.ask(o.sites[0], "adding", func(ctx context.Context, r *Remote) error { return r.AddPeer(ctx, added.Peer, "") })
	o.ask(o.sites[0], "the new map", func(context.Context, *Remote) error {
		if _, found := o.sites[0].settings().machines().Find(added.Peer); !found {
			return ErrNotFound
		}
		return nil
	})
	o.moveAway(added, o.fresh("stale"))
	added.unpack(o.sites[0])
	added.start()
	o.now.members = append(slices.Clone(o.now.members), added)
	o.awaitRest()
	removed.stop(syscall.SIGKILL)
	o.ask(o.sites[0], "removing", func(ctx context.Context, r *Remote) error { return r.RemovePeer(ctx, removed.Peer) })
	o.now.members = slices.DeleteFunc(o.now.members, func(s *site) bool { return s == removed })
	o.awaitRest()
}

// refill runs beside the machine that is left over, with whichever store and map that still has.
func (o *operator) refill() {
	stray, emptied := o.outsider()
	o.t.Log("refill", emptied.Peer)
	emptied.stop(syscall.SIGKILL)
	o.moveAway(emptied, o.fresh("stale"))
	if exists(stray.Dir, storeDir) {
		stray.start()
	}
	emptied.start()
	o.awaitRest()
	stray.stop(syscall.SIGKILL)
	emptied.stop(syscall.SIGTERM)
	emptied.start()
	o.awaitRest()
}

// runSpare gives a spare the API's port of a stopped machine, through whose folder a reply is then posted.
func (o *operator) runSpare() {
	o.backUp()
	host := o.now.members[o.random.IntN(len(o.now.members))]
	o.t.Log("run a spare on", host.Peer)
	var streams []Stream
	o.ask(host, "a stream", func(ctx context.Context, r *Remote) (err error) {
		streams, err = r.Streams(ctx, StreamID{}, 1)
		return err
	})
	host.stop(syscall.SIGTERM)
	backup, spare := bytes.NewBuffer(must(os.ReadFile(o.backups[len(o.backups)-1].path))), *host
	if o.now.founders != nil && o.chance() {
		backup.Reset()
		check(BackupStopped(o.ctx, host.settings(), backup))
	}
	spare.Dir, spare.Listen = testkit.QuietDir(o.t), testkit.ServerAddress()
	check(Restore(o.ctx, Config{Dir: spare.Dir, Alone: true}, backup))
	spare.start()
	o.ask(&spare, "the spare's horizon", func(ctx context.Context, r *Remote) error {
		read, err := get[map[string]string](ctx, r, "horizon")
		o.horizon = read["horizon"]
		return err
	})
	text := o.fresh("reply ")
	o.ask(host, "a reply", func(ctx context.Context, r *Remote) error {
		_, err := r.Reply(ctx, streams[0].ID, []byte(text), text)
		if err == nil {
			o.now.texts = append(o.now.texts, text)
		} else if o.now.founders == nil && errors.Is(err, store.ErrHeld) {
			return nil
		}
		return err
	})
	spare.stop(syscall.SIGKILL)
	host.start()
	o.awaitRest()
}
