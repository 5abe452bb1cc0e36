package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

const (
	// Ballots of later programs keep these versions, and put what they add among a vote's additions, or after the signatures.
	signingVersion, voteVersion = 1, 3

	ballotPurpose = "lanternpost ballot 1"

	// A reader passes over the flags of a report that it does not know.
	flagDeadAddr6, flagDetoured = 1, 2

	// MaxBallotBytes bounds a signed ballot.
	MaxBallotBytes = 4608 << 10
	// MaxDescriptors bounds those in one vote. The rest wait for the next.
	MaxDescriptors = 6400
)

var (
	errMalformed = errors.New("malformed ballot")
	errOldVote   = errors.New("the vote is of an earlier release, so that authority must be upgraded")
	// ErrOldSignatures means that only an earlier release can make again the document that a bundle signs.
	ErrOldSignatures = errors.New("the signatures are of a document that this release cannot make")
)

// Vote is one authority's part in making the next document.
type Vote struct {
	Start time.Time
	Terms Terms
	// Quota is the fewest relays that a network's first document may list.
	Quota uint32
	// Descriptors are signed, and newer than the state's.
	Descriptors [][]byte
	// DeadAddr6 lists the relays whose second address was tried and did not answer.
	DeadAddr6 []keys.ID
	Reports   []weights.Report
	// Prekeys are what the inboxes offered.
	Prekeys [][]byte
	// Authorities are the members that the author wants, with their addresses.
	Authorities []consensus.Authority
	Abilities

	seed seedPart
}

// Vote returns a ballot for a state that is not Signing.
func (s *State) Vote(author *keys.Identity, v Vote) []byte {
	v.Reports = listedFirst(s, v.Reports, consensus.MaxRelays, func(r weights.Report) keys.ID { return r.ID })
	v.Descriptors = listedFirst(s, v.Descriptors, MaxDescriptors, func(signed []byte) keys.ID {
		d, _ := directory.ParseDescriptor(signed)
		return d.ID
	})
	var b cryptobyte.Builder
	b.AddUint64(uint64(v.Start.UnixMilli()))
	addBytes(&b, v.Terms.encode())
	b.AddUint32(v.Quota)
	addList(&b, v.Descriptors)
	addList(&b, v.Prekeys)
	addBytes(&b, consensus.RosterOf(0, v.Authorities).Encode())
	v.addProofs()
	addAbilities(&b, v.Abilities)
	part := s.seedPart(author, v.Start.UnixMilli())
	b.AddBytes(part.hash[:])
	b.AddBytes(part.secret[:])
	dead := map[keys.ID]uint8{}
	for _, id := range v.DeadAddr6 {
		dead[id] = flagDeadAddr6
	}
	for _, report := range v.Reports {
		flags := dead[report.ID]
		if report.Detoured {
			flags |= flagDetoured
		}
		b.AddBytes(report.ID[:])
		b.AddUint8(flags)
		b.AddUint32(report.CapacityKbit)
		b.AddUint32(report.EarnedKbit)
		b.AddUint16(report.Served)
		b.AddUint64(report.ServedEpoch)
	}
	return s.seal(author, b.BytesOrPanic())
}

// listedFirst cuts items to a limit, so that a flood of newcomers pushes out no listed relay.
func listedFirst[T any](s *State, items []T, limit int, relay func(T) keys.ID) []T {
	if len(items) <= limit {
		return items
	}
	var listed, others []T
	for _, item := range items {
		if doc := s.Latest(); doc != nil && doc.Lookup(relay(item)) != nil {
			listed = append(listed, item)
		} else {
			others = append(others, item)
		}
	}
	return append(listed, others...)[:limit]
}

// Sign returns a ballot for a state that is Signing.
func (s *State) Sign(author *keys.Identity) []byte {
	signatures := s.unsigned.Header().Sign(author)
	if s.handover != nil {
		signatures = append(signatures, s.handover.Sign(author)...)
	}
	return s.seal(author, signatures)
}

// Check returns a ballot's author, if the ballot counts in this state.
func (s *State) Check(signed []byte) (keys.ID, error) {
	b, err := s.open(signed)
	return b.author, err
}

// Bundle makes an entry of one ballot each from a quorum or more.
func Bundle(ballots [][]byte) []byte {
	var b cryptobyte.Builder
	addList(&b, ballots)
	return b.BytesOrPanic()
}

func (s *State) seal(author *keys.Identity, content []byte) []byte {
	id := author.ID()
	body := append(append([]byte{s.ballotVersion()}, id[:]...), content...)
	return append(body, author.Sign(ballotPurpose, s.digest(body))...)
}

func (s *State) ballotVersion() byte {
	if s.Signing() {
		return signingVersion
	}
	return voteVersion
}

// digest binds a ballot to its network and step, which it does not carry.
func (s *State) digest(body []byte) []byte {
	var b cryptobyte.Builder
	addBytes(&b, []byte(s.name))
	b.AddUint64(s.Step())
	hash := sha256.Sum256(body)
	b.AddBytes(hash[:])
	return b.BytesOrPanic()
}

type ballot struct {
	author keys.ID
	// When Signing, it has the signatures of the document and of any handover.
	signature, consent []byte
	// Otherwise it has a vote, whose terms are not read unless a quorum names the same.
	vote  Vote
	terms []byte
}

func (s *State) open(signed []byte) (b ballot, err error) {
	const head = 1 + len(keys.ID{})
	end := len(signed) - ed25519.SignatureSize
	if end < head || len(signed) > MaxBallotBytes {
		return b, errMalformed
	}
	b.author = keys.ID(signed[1:head])
	if !s.IsMember(b.author) || !b.author.Verify(ballotPurpose, s.digest(signed[:end]), signed[end:]) {
		return b, errors.New("not a member's ballot for this step")
	}
	if signed[0] < s.ballotVersion() {
		return b, errOldVote
	} else if signed[0] > s.ballotVersion() {
		return b, errors.New("the ballot is of a later release")
	}
	if !s.Signing() {
		b.vote, b.terms, err = decodeVote(signed[head:end])
		return b, err
	}
	content := cryptobyte.String(signed[head:end])
	if !content.ReadBytes(&b.signature, ed25519.SignatureSize) || !s.unsigned.Header().SignedBy(b.author, b.signature) {
		return b, errors.New("the ballot signs another document")
	}
	if s.handover != nil && (!content.ReadBytes(&b.consent, ed25519.SignatureSize) || !s.handover.SignedBy(b.author, b.consent)) {
		return b, errors.New("the ballot does not sign the change of authorities")
	}
	return b, nil
}

func decodeVote(s cryptobyte.String) (v Vote, terms []byte, err error) {
	var start uint64
	var authorities []byte
	if !s.ReadUint64(&start) || !readBytes(&s, &terms) || !s.ReadUint32(&v.Quota) || !readList(&s, &v.Descriptors, MaxDescriptors) ||
		!readList(&s, &v.Prekeys, consensus.MaxPrekeys) || !readBytes(&s, &authorities) || !readAbilities(&s, &v.Abilities) ||
		!s.CopyBytes(v.seed.hash[:]) || !s.CopyBytes(v.seed.secret[:]) {
		return v, nil, errMalformed
	}
	if roster, err := consensus.DecodeRoster(authorities); err == nil {
		v.Authorities = roster.Authorities()
	}
	v.Start = time.UnixMilli(int64(start))
	for !s.Empty() {
		var r weights.Report
		var flags uint8
		if !s.CopyBytes(r.ID[:]) || !s.ReadUint8(&flags) || !s.ReadUint32(&r.CapacityKbit) || !s.ReadUint32(&r.EarnedKbit) ||
			!s.ReadUint16(&r.Served) || !s.ReadUint64(&r.ServedEpoch) || len(v.Reports) == consensus.MaxRelays {
			return v, nil, errMalformed
		}
		r.Detoured = flags&flagDetoured != 0
		v.Reports = append(v.Reports, r)
		if flags&flagDeadAddr6 != 0 {
			v.DeadAddr6 = append(v.DeadAddr6, r.ID)
		}
	}
	v.readProofs()
	return v, terms, nil
}

func addBytes(b *cryptobyte.Builder, data []byte) {
	b.AddUint32(uint32(len(data)))
	b.AddBytes(data)
}

func readBytes(s *cryptobyte.String, into *[]byte) bool {
	var size uint32
	return s.ReadUint32(&size) && s.ReadBytes(into, int(size))
}

func addList(b *cryptobyte.Builder, list [][]byte) {
	b.AddUint32(uint32(len(list)))
	for _, item := range list {
		addBytes(b, item)
	}
}

func readList(s *cryptobyte.String, into *[][]byte, limit uint32) bool {
	var count uint32
	if !s.ReadUint32(&count) || count > limit {
		return false
	}
	*into = make([][]byte, count)
	for i := range *into {
		if !readBytes(s, &(*into)[i]) {
			return false
		}
	}
	return true
}
