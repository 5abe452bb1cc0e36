package engine

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"pgregory.net/rapid"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
	_ "lanternpost/internal/testkit/seeded"
)

func vote(kind cmtproto.SignedMsgType, round int32, block byte) *cmtproto.Vote {
	hash := append(make([]byte, 31), block)
	return &cmtproto.Vote{Type: kind, Height: 1, Round: round, BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}}
}

func newSigner(l *Log) durableSigner {
	testkit.Must(0, testkit.Must(l.openWAL(0)).Stop())
	return testkit.Must(l.signer())
}

func TestVotesThatTheDiskLostStillBind(t *testing.T) {
	for name, lose := range map[string]func(*Log, *cmtproto.Vote) *Log{
		"under a running process": func(l *Log, _ *cmtproto.Vote) *Log {
			testkit.Must(0, os.RemoveAll(l.cfg.Dir))
			return l
		},
		"with the process, but shown by another member": func(_ *Log, signed *cmtproto.Vote) *Log {
			l, forged := testkit.Must(openLog(t.TempDir(), "test")), *signed
			forged.Round = 9
			for _, s := range (evidence{Votes: [][]byte{testkit.Must(signed.Marshal()), testkit.Must(forged.Marshal())}}).signedBy("test", soleMember.ID()) {
				l.signed.add(s)
			}
			return l
		},
	} {
		l, first := testkit.Must(openLog(t.TempDir(), "test")), vote(cmtproto.PrecommitType, 0, 1)
		testkit.Must(0, newSigner(l).SignVote("test", first))
		signer := newSigner(lose(l, first))
		for _, next := range []struct {
			vote    *cmtproto.Vote
			allowed bool
		}{
			{vote(cmtproto.PrevoteType, 0, 2), false}, {vote(cmtproto.PrecommitType, 0, 2), false},
			{vote(cmtproto.PrevoteType, 1, 2), false}, {vote(cmtproto.PrevoteType, 1, 1), true},
			{vote(cmtproto.PrecommitType, 2, 2), true}, {vote(cmtproto.PrevoteType, 3, 2), true},
		} {
			if err := signer.SignVote("test", next.vote); (err == nil) != next.allowed {
				t.Errorf("lost %s: %+v gave %v", name, ofVote(next.vote), err)
			}
		}
	}
}

// pair is the state of a log that needs both its members.
type pair struct{ text }

var partner = keys.FromSeed([32]byte{2})

func (pair) Members() []keys.ID { return []keys.ID{soleMember.ID(), partner.ID()} }

func TestAMemberIsShownWhatItSigned(t *testing.T) {
	var logs []*Log
	var peers []Peer
	muxes := []*http.ServeMux{http.NewServeMux(), http.NewServeMux()}
	for i, member := range []*keys.Identity{soleMember, partner} {
		server := httptest.NewServer(muxes[i])
		defer server.Close()
		peers = append(peers, Peer{member.ID(), server.Listener.Addr().String(), testkit.ServerAddress()})
	}
	open := func(i int, member *keys.Identity) *Log {
		return testkit.Must(Open(Config{
			Name: "test", Identity: member, Peers: peers, Listen: peers[i].PeerAddress, Dir: t.TempDir(), Genesis: pair{}, OnCommit: func(State) {},
			Witnesses: func() error { return nil }, Clock: time.Now, Timeout: 100 * time.Millisecond,
			Client: http.DefaultClient, Dial: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler),
		}))
	}
	for i, member := range []*keys.Identity{soleMember, partner} {
		logs = append(logs, open(i, member))
		logs[i].Routes(muxes[i])
	}
	// The partner's disk claims a later round, so it signs nothing and the first block stays undecided.
	lastVote := `{"height":"1","round":99,"step":3}`
	testkit.Must(0, os.WriteFile(filepath.Join(logs[1].cfg.Dir, "last-vote.json"), []byte(lastVote), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for _, l := range logs {
		l.Attend(ctx)
		running.Go(func() { l.Run(ctx) })
	}
	wiped := &runner{Log: open(0, soleMember), markChecked: func() {}}
	testkit.Eventually(t, "the wiped member to learn of its prevote", func() bool {
		wiped.follow(ctx, wiped.survey(ctx, true))
		return wiped.signed.last.step == stepPrevote
	})
	if newSigner(wiped.Log).SignVote("test", vote(cmtproto.PrevoteType, 0, 7)) == nil {
		t.Error("it prevoted twice in one round")
	}
}

func FuzzEvidence(f *testing.F) {
	signed := vote(cmtproto.PrecommitType, 0, 1)
	testkit.Must(0, newSigner(testkit.Must(openLog(f.TempDir(), "test"))).SignVote("test", signed))
	f.Add(testkit.Must(signed.Marshal()))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, s := range (evidence{data, [][]byte{data}}).signedBy("test", soleMember.ID()) {
			if s.after(ofVote(signed)) || ofVote(signed).after(s) {
				t.Fatalf("took %+v, which was never signed", s)
			}
		}
	})
}

func TestAProposalFromTheFarFutureIsRefused(t *testing.T) {
	app := &application{log: testkit.Must(openLog(t.TempDir(), "test"))}
	accepts := func(at time.Time) bool {
		return testkit.Must(app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Time: at})).IsAccepted()
	}
	if !accepts(time.Now().Add(time.Minute)) || accepts(time.Now().AddDate(0, 0, 1)) {
		t.Error("want a minute ahead accepted, and a day ahead refused")
	}
}

func TestTheClockEndsAmongTheHonestOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faulty := rapid.IntRange(1, 3).Draw(t, "faulty")
		own := time.Duration(rapid.Int64Range(-1e17, 1e17).Draw(t, "own error"))
		wrongOthers := faulty - 1
		if rapid.Bool().Draw(t, "own clock is right") {
			own, wrongOthers = 0, faulty
		}
		var others []clockReading
		for i := range rapid.IntRange(2*faulty, 3*faulty).Draw(t, "answers") {
			ahead := -own
			if i < wrongOthers {
				ahead = time.Duration(rapid.Int64Range(-1e18, 1e18).Draw(t, "lie"))
			}
			others = append(others, clockReading{ahead - time.Millisecond, ahead + time.Millisecond})
		}
		if left := own + clockOffset(others); left.Abs() > time.Millisecond {
			t.Fatalf("still %v off", left)
		}
	})
}
