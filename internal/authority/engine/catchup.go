package engine

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
)

const (
	statusPurpose  = "lanternpost log status v1"
	maxStatusBytes = 16 << 10
)

// status is a member's word on how far it is.
type status struct {
	Name, Nonce string
	Address     string // its own, by its Config.Peers
	Checkpoints []mark // oldest first
	Commit      []byte // of the last one
	Voting      bool
	Clock       time.Time // its own, uncorrected
	Asker       evidence
	Skips       bool // it can skip an entry that gives ErrEarlierRules
	Unmet       bool // no validator has connected to its reactor since it started
}

type mark struct {
	Height int64
	Digest [sha256.Size]byte
}

type signedStatus struct{ Status, Signature []byte }

// Routes adds what the other members ask of this one.
func (l *Log) Routes(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/log/status", l.serveStatus)
	mux.HandleFunc("GET /v1/log/checkpoint/{height}", l.serveCheckpoint)
}

func (l *Log) serveStatus(w http.ResponseWriter, r *http.Request) {
	answer, kept := status{Name: l.cfg.Name, Nonce: r.FormValue("nonce"), Voting: l.voting(), Skips: true}, *l.kept.Load()
	if asker, err := keys.ParseID(r.FormValue("asker")); err == nil {
		answer.Asker = evidenceOf(l.machine.Load(), asker)
	}
	for _, peer := range l.cfg.Peers {
		if peer.ID == l.cfg.Identity.ID() {
			answer.Address = peer.Address
		}
	}
	answer.Unmet = !slices.ContainsFunc(l.Validators(), l.hasMet)
	answer.Clock = l.cfg.Clock().UTC()
	for _, c := range kept {
		answer.Checkpoints = append(answer.Checkpoints, mark{c.block.Height, c.digest})
	}
	if len(kept) > 0 {
		answer.Commit, _ = kept[len(kept)-1].commit.ToProto().Marshal()
	}
	body, _ := json.Marshal(answer)
	_ = json.NewEncoder(w).Encode(signedStatus{body, l.cfg.Identity.Sign(statusPurpose, body)})
}

func (l *Log) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	for _, c := range *l.kept.Load() {
		if strconv.FormatInt(c.block.Height, 10) == r.PathValue("height") {
			data, _ := c.encoded()
			_, _ = w.Write(data)
			return
		}
	}
	http.NotFound(w, r)
}

// survey is what the other members said.
type survey struct {
	peers     []Peer             // who was asked
	quorate   bool               // with this member, those that answered are a quorum of the validators or of the proposed members
	height    int64              // the highest that f liars could not have made up
	holders   map[mark][]keys.ID // who keeps each checkpoint
	voting    []keys.ID          // who knows its own state to be the newest
	unmet     []keys.ID          // who says Unmet
	clocks    []clockReading     // of that quorum's council
	own       []signature        // what they have seen this member sign
	addresses map[keys.ID]string // each one's word for its own

	allSkip      bool  // every one answered, with Skips
	highestClaim int64 // proved or not
}

type answer struct {
	id     keys.ID
	status status
	clock  clockReading
	err    error
}

// survey asks the other members how far they are. Unless it is thorough, it gives up
// on the rest soon after a quorum has answered.
func (l *Log) survey(ctx context.Context, thorough bool) survey {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second+l.cfg.Timeout)
	defer cancel()
	seen, councils := survey{peers: l.peers(), holders: map[mark][]keys.ID{}, addresses: map[keys.ID]string{}}, l.councils()
	others := slices.DeleteFunc(slices.Clone(seen.peers), func(peer Peer) bool { return peer.ID == l.cfg.Identity.ID() })
	answers := make(chan answer, len(others))
	for _, peer := range others {
		go func() {
			asked, sent := l.cfg.Clock().Round(0), time.Now()
			status, err := l.ask(ctx, peer)
			ahead := status.Clock.Sub(asked)
			answers <- answer{peer.ID, status, clockReading{ahead - time.Since(sent), ahead}, err}
		}()
	}
	heard, claims, clocks := []keys.ID{l.cfg.Identity.ID()}, map[keys.ID]int64{}, map[keys.ID]clockReading{}
	quorate := func(council []keys.ID) bool { return among(council, heard) >= consensus.Quorum(len(council)) }
	skippers := 0
	for range others {
		got := <-answers
		if got.err != nil {
			continue
		}
		if got.status.Skips {
			skippers++
		}
		if !got.status.Clock.IsZero() {
			clocks[got.id] = got.clock
		}
		heard, claims[got.id] = append(heard, got.id), l.note(&seen, got)
		if !thorough && slices.ContainsFunc(councils, quorate) {
			thorough = true // so that the timer is set once
			defer time.AfterFunc(l.cfg.Timeout/2, cancel).Stop()
		}
	}
	seen.allSkip = skippers == len(others)
	for _, claim := range claims {
		seen.highestClaim = max(seen.highestClaim, claim)
		if l.vouch(slices.DeleteFunc(slices.Clone(heard[1:]), func(id keys.ID) bool { return claims[id] < claim })) {
			seen.height = max(seen.height, claim)
		}
	}
	if i := slices.IndexFunc(councils, quorate); i >= 0 {
		seen.quorate = true
		maps.DeleteFunc(clocks, func(id keys.ID, _ clockReading) bool { return !slices.Contains(councils[i], id) })
		seen.clocks = slices.Collect(maps.Values(clocks))
	}
	return seen
}

// note adds one answer to a survey, and returns the height that it claims.
func (l *Log) note(seen *survey, got answer) (claim int64) {
	if got.status.Voting {
		seen.voting = append(seen.voting, got.id)
	}
	if got.status.Unmet {
		seen.unmet = append(seen.unmet, got.id)
	}
	seen.addresses[got.id] = got.status.Address
	seen.own = append(seen.own, got.status.Asker.signedBy(l.cfg.Name, l.cfg.Identity.ID())...)
	for _, held := range got.status.Checkpoints {
		if held.Height > claim { // so no member counts twice
			claim = held.Height
			seen.holders[held] = append(seen.holders[held], got.id)
		}
	}
	if claim > max(seen.height, l.Height()) && l.proves(got.status.Commit, claim) {
		seen.height = claim
	}
	return claim
}

// QuorumAnswers asks the other members, and reports whether those that answer are a quorum with this one.
func (l *Log) QuorumAnswers(ctx context.Context) bool { return l.survey(ctx, false).quorate }

// OthersAreAhead asks the other members, and reports whether they have agreed on more than this one holds.
func (l *Log) OthersAreAhead(ctx context.Context) bool {
	return l.survey(ctx, true).height > l.Height()
}

// proves reports whether a commit shows that a block of this height was agreed.
func (l *Log) proves(encoded []byte, height int64) bool {
	commit, err := decodeCommit(encoded)
	return err == nil && commit.Height == height && slices.ContainsFunc(l.councils(), func(council []keys.ID) bool {
		var members []*types.Validator
		for _, id := range council {
			members = append(members, types.NewValidator(publicKey(id), 1))
		}
		return types.NewValidatorSet(members).VerifyCommitLightTrusting(l.cfg.Name, commit, cmtmath.Fraction{Numerator: 2, Denominator: 3}) == nil
	})
}

func (l *Log) ask(ctx context.Context, peer Peer) (status, error) {
	nonce := rand.Text()
	body, err := fetch.Get(ctx, l.cfg.Client, peer.Address, fmt.Sprintf("/v1/log/status?nonce=%s&asker=%s", nonce, l.cfg.Identity.ID()), maxStatusBytes)
	if err != nil {
		return status{}, err
	}
	var signed signedStatus
	var got status
	if json.Unmarshal(body, &signed) != nil || !peer.ID.Verify(statusPurpose, signed.Status, signed.Signature) ||
		json.Unmarshal(signed.Status, &got) != nil || got.Nonce != nonce || got.Name != l.cfg.Name {
		return status{}, errors.New("not this member's status")
	}
	return got, nil
}

// catchUp takes the newest checkpoint that f+1 members vouch for, or else the
// next block, whose commit this member can check by itself. It calls stop, to stop
// the reactor, only once it has one.
func (l *Log) catchUp(ctx context.Context, seen survey, stop func()) error {
	var usable []mark
	for held, holders := range seen.holders {
		if held.Height == l.Height()+1 || held.Height > l.Height() && l.vouch(holders) {
			usable = append(usable, held)
		}
	}
	slices.SortFunc(usable, func(a, b mark) int { return cmp.Compare(b.Height, a.Height) })
	err := errors.New("too few of them vouch for any checkpoint")
	for _, held := range usable {
		holders := seen.holders[held]
		for _, i := range mathrand.Perm(len(holders)) {
			var got *checkpoint
			got, err = l.download(ctx, seen.peers[slices.IndexFunc(seen.peers, func(p Peer) bool { return p.ID == holders[i] })], held)
			if err != nil {
				continue
			}
			stop()
			if held.Height <= l.Height() {
				return nil
			}
			if !l.vouch(holders) {
				got, err = l.checkNext(got)
				if err != nil {
					continue
				}
			}
			if err := l.save(got); err != nil {
				return err
			}
			return l.restore(got)
		}
	}
	return err
}

func (l *Log) download(ctx context.Context, from Peer, want mark) (*checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, 20*l.cfg.Timeout)
	defer cancel()
	data, err := fetch.Get(ctx, l.cfg.Client, from.Address, fmt.Sprint("/v1/log/checkpoint/", want.Height), maxCheckpointBytes)
	if err != nil {
		return nil, err
	}
	got, err := decodeCheckpoint(data)
	if err == nil && (got.digest != want.Digest || got.block.Height != want.Height) {
		return nil, fmt.Errorf("authority %s sent another checkpoint than it named", from.ID)
	}
	return got, err
}
