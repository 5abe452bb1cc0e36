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
	// formatVersion is that of the state, and of ballots that sign a document.
	formatVersion = 1
	voteVersion   = 2
	ballotPurpose = "lanternpost ballot 1"

	flagDeadAddr6 = 1

	// MaxBallotBytes bounds a signed ballot.
	MaxBallotBytes = 4608 << 10
	// MaxDescriptors bounds those in one vote. The rest wait for the next.
	MaxDescriptors = 8000
)

var (
	errMalformed = errors.New("malformed ballot")
	errOldVote   = errors.New("the vote is of an earlier release")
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
	dead := map[keys.ID]uint8{}
	for _, id := range v.DeadAddr6 {
		dead[id] = flagDeadAddr6
	}
	for _, report := range v.Reports {
		b.AddBytes(report.ID[:])
		b.AddUint8(dead[report.ID])
		b.AddUint32(report.CapacityKbit)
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
	return s.seal(author, s.unsigned.Header().Sign(author))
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
		return formatVersion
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
	author    keys.ID
	signature []byte // of the document, when Signing
	vote      Vote   // otherwise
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
		b.vote, err = decodeVote(signed[head:end])
		return b, err
	}
	b.signature = signed[head:end]
	if !s.unsigned.Header().SignedBy(b.author, b.signature) {
		return b, errors.New("the ballot signs another document")
	}
	return b, nil
}

func decodeVote(s cryptobyte.String) (v Vote, err error) {
	var start uint64
	var terms []byte
	if !s.ReadUint64(&start) || !readBytes(&s, &terms) || !s.ReadUint32(&v.Quota) || !readList(&s, &v.Descriptors, MaxDescriptors) ||
		!readList(&s, &v.Prekeys, consensus.MaxPrekeys) {
		return v, errMalformed
	}
	v.Start = time.UnixMilli(int64(start))
	for !s.Empty() {
		var r weights.Report
		var flags uint8
		if !s.CopyBytes(r.ID[:]) || !s.ReadUint8(&flags) || !s.ReadUint32(&r.CapacityKbit) || !s.ReadUint16(&r.Served) || !s.ReadUint64(&r.ServedEpoch) ||
			len(v.Reports) == consensus.MaxRelays {
			return v, errMalformed
		}
		v.Reports = append(v.Reports, r)
		if flags&flagDeadAddr6 != 0 {
			v.DeadAddr6 = append(v.DeadAddr6, r.ID)
		}
	}
	v.Terms, err = decodeTerms(terms)
	return v, err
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
