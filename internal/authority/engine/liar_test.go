package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

// council is four members. The last one lies.
var council = []*keys.Identity{keys.FromSeed([32]byte{1}), keys.FromSeed([32]byte{2}), keys.FromSeed([32]byte{3}), keys.FromSeed([32]byte{4})}

// minutes is the council's text.
type minutes string

func (m minutes) Encode() []byte { return []byte(m) }

func (m minutes) Members() (ids []keys.ID) {
	for _, member := range council {
		ids = append(ids, member.ID())
	}
	return ids
}

func (m minutes) Next(entry []byte) (State, error) {
	_, err := text(m).Next(entry)
	return m + minutes(entry), err
}

// openCouncil opens each member's log, and serves what the others ask of it.
func openCouncil(t *testing.T, onCommit func(member int, state minutes)) (logs []*Log) {
	var peers []Peer
	var routes []*http.ServeMux
	for i, member := range council {
		routes = append(routes, http.NewServeMux())
		server := httptest.NewServer(routes[i])
		t.Cleanup(server.Close)
		peers = append(peers, Peer{ID: member.ID(), Address: server.Listener.Addr().String(), PeerAddress: testkit.ServerAddress()})
	}
	for i, member := range council {
		logs = append(logs, testkit.Must(Open(Config{
			Name: "test", Identity: member, Peers: peers, Listen: peers[i].PeerAddress, Dir: t.TempDir(),
			Genesis: minutes(""), Decode: func(data []byte) (State, error) { return minutes(data), nil },
			OnCommit: func(state State) { onCommit(i, state.(minutes)) }, Witnesses: func() error { return nil }, Clock: time.Now,
			Timeout: 300 * time.Millisecond, Client: &http.Client{Transport: new(http.Transport)},
			Dial: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler),
		})))
		logs[i].Routes(routes[i])
	}
	return logs
}

// liar has a member's key and connections, and writes the messages of CometBFT's rounds itself.
type liar struct {
	*Log
	node *node
	// victims are the honest members. It looks into them to learn their rounds, which they would tell it too.
	victims []*Log
	told    map[string]bool
	// commits are what its blocks build on. Each member has its own, and two must get the very same block.
	commits map[int64]*types.Commit
	// bad counts its proposals of an entry that the rules refuse.
	bad atomic.Int32
}

// listener takes what the honest members send the liar.
type listener struct{ p2p.BaseReactor }

func (*listener) GetChannels() []*p2p.ChannelDescriptor {
	return new(cmtconsensus.Reactor).GetChannels()
}

func (l *liar) connect(ctx context.Context, t *testing.T) {
	n := &node{members: l.peers()}
	testkit.Must(0, n.listen(&Log{cfg: l.cfg}, l.nodeKey()))
	deaf := new(listener)
	deaf.BaseReactor = *p2p.NewBaseReactor("liar", deaf)
	n.peers.AddReactor("consensus", deaf)
	testkit.Must(0, n.peers.Start())
	for _, victim := range n.members[:len(l.victims)] {
		n.workers.Go(func() { n.keepConnected(ctx, l.cfg, victim) })
	}
	l.node = n
	t.Cleanup(func() {
		n.workers.Wait()
		_ = errors.Join(n.transport.Close(), n.peers.Stop())
	})
}

// lie tells one victim what suits its round. In its own turn the liar proposes one block to two of them and another
// to the third, or to all an entry that the rules refuse. It votes for whichever block the victim has, and then for none as well.
func (l *liar) lie(victim int) {
	key, machine := l.nodeKey().PrivKey, l.victims[victim].machine.Load()
	peer := l.node.peers.Peers().Get(nodeID(council[victim].ID()))
	if machine == nil || peer == nil {
		return
	}
	round, state := machine.GetRoundState(), machine.GetState()
	if state.LastBlockHeight+1 != round.Height {
		return
	}
	first := func(what ...any) bool {
		label := fmt.Sprintln(victim, round.Height, round.Round, what)
		defer func() { l.told[label] = true }()
		return !l.told[label]
	}
	if last := l.victims[victim].newest(); last != nil && last.block.Height+1 == round.Height &&
		round.Validators.GetProposer().PubKey.Equals(key.PubKey()) && first("proposal") {
		entry := fmt.Sprintf("(lie %d)", victim/2)
		if round.Height/int64(len(council))%2 == 0 {
			entry = "bad"
			l.bad.Add(1)
		}
		if l.commits[round.Height] == nil {
			l.commits[round.Height] = last.commit
		}
		block := testkit.Must(state.MakeBlock(round.Height, types.Txs{[]byte(entry)}, l.commits[round.Height], nil, key.PubKey().Address()))
		parts := testkit.Must(block.MakePartSet(types.BlockPartSizeBytes))
		proposal := types.NewProposal(round.Height, round.Round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}).ToProto()
		proposal.Signature = testkit.Must(key.Sign(types.ProposalSignBytes(state.ChainID, proposal)))
		peer.Send(p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: &cmtwire.Proposal{Proposal: *proposal}})
		part := &cmtwire.BlockPart{Height: round.Height, Round: round.Round, Part: *testkit.Must(parts.GetPart(0).ToProto())}
		peer.Send(p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: part})
	}
	if round.Proposal == nil || !first("votes") {
		return
	}
	index, _ := round.Validators.GetByAddress(key.PubKey().Address())
	for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		for _, block := range []types.BlockID{round.Proposal.BlockID, {}} {
			vote := &cmtproto.Vote{
				Type: step, Height: round.Height, Round: round.Round, BlockID: block.ToProto(), Timestamp: time.Now().UTC(),
				ValidatorAddress: key.PubKey().Address(), ValidatorIndex: index,
			}
			vote.Signature = testkit.Must(key.Sign(types.VoteSignBytes(state.ChainID, vote)))
			peer.Send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtwire.Vote{Vote: vote}})
		}
	}
}

func TestALiarInsideTheRoundsNeitherSplitsNorStopsTheOthers(t *testing.T) {
	var mu sync.Mutex
	var longest minutes
	logs := openCouncil(t, func(member int, state minutes) {
		mu.Lock()
		defer mu.Unlock()
		if strings.HasPrefix(string(state), string(longest)) {
			longest = state
		} else if !strings.HasPrefix(string(longest), string(state)) {
			t.Errorf("member %d has %q, and another %q", member, state, longest)
		}
	})
	honest := logs[:3]
	var running sync.WaitGroup
	l := &liar{Log: logs[3], victims: honest, told: map[string]bool{}, commits: map[int64]*types.Commit{}}
	l.connect(t.Context(), t)
	t.Cleanup(running.Wait)
	for _, member := range honest {
		member.Attend(t.Context())
		running.Go(func() { member.Run(t.Context()) })
	}
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			for victim := range honest {
				l.lie(victim)
			}
		}
	})

	// Its valid block has been agreed, though one member was given another.
	hasLied := func() bool {
		return l.bad.Load() >= 3 && strings.Contains(string(honest[2].current().(minutes)), "(lie 0)")
	}
	for i := 0; (i < 10 || !hasLied()) && !t.Failed(); i++ {
		if i == 400 {
			t.Fatalf("the liar has not had its turns: %d refused, and %s", l.bad.Load(), honest[2].current())
		}
		entry := fmt.Sprintf("(%d)", i)
		testkit.Eventually(t, "agreement on entry "+entry, func() bool {
			lacking := slices.DeleteFunc(slices.Clone(honest), func(member *Log) bool {
				return strings.Contains(string(member.current().(minutes)), entry)
			})
			for _, member := range lacking {
				testkit.Must(0, member.Propose([]byte(entry)))
			}
			return len(lacking) == 0
		})
	}
	var accused []keys.ID
	for _, member := range honest {
		accused = append(accused, member.SignedTwice()...)
	}
	if !slices.Equal(slices.Compact(accused), []keys.ID{council[3].ID()}) {
		t.Errorf("these were seen to sign twice: %v", accused)
	}
}

func TestAMemberNoticesAnotherProcessWithItsKey(t *testing.T) {
	l := openCouncil(t, func(int, minutes) {})[0]
	n := testkit.Must(l.startNode())
	defer n.stop()
	key, machine := l.nodeKey().PrivKey, l.machine.Load()
	index, _ := machine.GetRoundState().Validators.GetByAddress(key.PubKey().Address())
	for block := range byte(2) {
		hash := append(make([]byte, 31), block)
		vote := &types.Vote{
			Type: cmtproto.PrevoteType, Height: 1, BlockID: types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}},
			Timestamp: time.Now().UTC(), ValidatorAddress: key.PubKey().Address(), ValidatorIndex: index,
		}
		vote.Signature = testkit.Must(key.Sign(types.VoteSignBytes(l.cfg.Name, vote.ToProto())))
		testkit.Must(machine.AddVote(vote, "another member"))
	}
	testkit.Eventually(t, "it to notice", func() bool { return slices.Equal(l.SignedTwice(), []keys.ID{council[0].ID()}) })
	if accused := testkit.Must(Open(l.cfg)).SignedTwice(); !slices.Equal(accused, []keys.ID{council[0].ID()}) {
		t.Errorf("after a restart it reports %v", accused)
	}
}
