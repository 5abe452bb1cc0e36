// Package invitation reads and writes the one file that a source needs. It is JSON and a checksum in
// base 32, between two marker lines, so that no wrapping, quoting or change of letter case can harm it.
package invitation

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"lanternpost/internal/base/lazy"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
	"lanternpost/internal/transport/bridge"
)

const (
	// maxText leaves room for a long mail around the largest invitation.
	maxText = 1 << 20

	// These are the essence of the markers.
	opening, closing = "BEGINLANTERNPOSTINVITATION", "ENDLANTERNPOSTINVITATION"

	// An invitation has version only if it has a hybrid key, which an earlier program would call damaged, or a masthead, which it would approve unseen.
	plainVersion, version = 1, 2

	maxBridges   = 16
	checksumSize = 5
	lineLength   = 64
	// fingerprintSize keeps even an invitation's maker from finding two with one fingerprint.
	fingerprintSize = 25
)

var (
	digits = base32.StdEncoding.WithPadding(base32.NoPadding)
	// firstDigits begin every invitation.
	firstDigits = digits.EncodeToString([]byte(`{"version"`))
	// base64Lines may be a part of a saved mail.
	base64Lines = lazy.Regexp(`(?m)(^[A-Za-z0-9+/=]+\r?$\n?)+`)
	// filler is what UTF-16 and a saved mail put anywhere, even within markup.
	filler = strings.NewReplacer("\x00", "", "=\r\n", "", "=\n", "")
	// markup is what HTML, rich text, a saved mail and quoting with initials put between the lines.
	markup = lazy.Regexp(`</?[a-zA-Z][^<>]{0,500}>|<\w+\s+[\w-]+=[^<>]*>|&#?\w{1,8};|\\'\w\w|\\[a-z]+-?\d*|=[0-9A-F]{2}|(?m:^([ >]*[A-Za-z]{1,4}>)+)`)
	// lookalikes are the digits that base 32 leaves out since they pass for its letters.
	lookalikes = strings.NewReplacer("0", "O", "1", "I", "8", "B")

	errDamaged = errors.New("the invitation is damaged or cut short: copy all of it again")
)

// Invitation is what the file says.
type Invitation struct {
	Inbox       string              `json:"inbox"`
	Reporters   seal.Cards          `json:"reporters,omitempty"`
	Bridges     []string            `json:"bridges,omitempty"`
	Epoch       uint64              `json:"epoch,omitempty"`
	Authorities []network.Authority `json:"authorities"`
	Entries     []network.Entry     `json:"entries,omitempty"`
	// Succession shows a conversation that knows an earlier key that the inbox is the same.
	Succession [][]byte `json:"succession,omitempty"`
	// Stamp, unless it is zero, signs Reporters. Its key may change them.
	Stamp seal.Stamp `json:"masthead,omitzero"`
}

// Masthead returns the reporters, with any stamp.
func (v Invitation) Masthead() seal.Masthead {
	return seal.Masthead{Stamp: v.Stamp, Reporters: v.Reporters}
}

// document may gain members within a version, which a reader passes over.
type document struct {
	Version int `json:"version"`
	Invitation
}

func (v Invitation) check() error {
	_, inboxErr := message.ParseAddress(v.Inbox)
	_, authoritiesErr := network.Parse(v.Authorities)
	_, entriesErr := network.ParseEntries(v.Entries)
	if len(v.Bridges) > maxBridges {
		return fmt.Errorf("%d bridges are named, and the limit is %d", len(v.Bridges), maxBridges)
	}
	for i, line := range v.Bridges {
		if _, err := bridge.Parse(line); err != nil {
			return fmt.Errorf("bridge %d: %w", i+1, err)
		}
	}
	if !v.Stamp.IsZero() {
		return cmp.Or(inboxErr, authoritiesErr, entriesErr, v.Masthead().Check())
	}
	return cmp.Or(inboxErr, authoritiesErr, entriesErr, v.Reporters.Check())
}

func (v Invitation) version() int {
	if v.Stamp.IsZero() && len(v.Reporters.Classic()) == len(v.Reporters) {
		return plainVersion
	}
	return version
}

// Encode checks the invitation, and returns its text.
func (v Invitation) Encode() (text string, _ Fingerprint, _ error) {
	content, err := json.Marshal(document{v.version(), v})
	if err := cmp.Or(v.check(), err); err != nil {
		return "", "", err
	}
	sum := sha256.Sum256(content)
	lines := inGroups(append(content, sum[:checksumSize]...), lineLength, "\n")
	return "-----BEGIN LANTERNPOST INVITATION-----\n" + lines + "\n-----END LANTERNPOST INVITATION-----\n", fingerprintOf(sum), nil
}

// Read is Parse for a file. Only its ASCII counts, so its encoding does not matter.
func Read(path string) (Invitation, Fingerprint, error) {
	text, err := readText(path)
	if err != nil {
		return Invitation{}, "", err
	}
	v, fingerprint, err := Parse(text)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return v, fingerprint, err
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxText+1))
	return string(text), err
}

// IsAloneIn reports whether a file holds an invitation, with no words around it.
func IsAloneIn(path string) bool {
	text, readErr := readText(path)
	_, _, err := Parse(text)
	return cmp.Or(readErr, err) == nil && strings.HasPrefix(essence(text), opening) && strings.HasSuffix(essence(text), closing)
}

// Parse finds the invitation in a text, such as a whole mail. It returns the reporters in the order of their names.
func Parse(text string) (Invitation, Fingerprint, error) {
	content, err := unwrap(text)
	if err != nil {
		return Invitation{}, "", err
	}
	var d document
	if err = json.Unmarshal(content, &d); d.Version > version {
		return Invitation{}, "", errors.New("the invitation needs a later release of this program")
	} else if err := cmp.Or(err, d.check()); err != nil {
		return Invitation{}, "", fmt.Errorf("the invitation was wrongly made: %w", err)
	} else if !d.Stamp.IsZero() && d.Version < version {
		return Invitation{}, "", errors.New("the invitation was wrongly made: it hides its newsroom key from earlier programs")
	}
	slices.SortFunc(d.Reporters, func(a, b seal.Card) int { return cmp.Compare(a.Name, b.Name) })
	return d.Invitation, fingerprintOf(sha256.Sum256(content)), nil
}

func unwrap(text string) ([]byte, error) {
	if len(text) > maxText {
		return nil, errors.New("it is too long for an invitation")
	}
	blocks := blocksIn(text)
	for _, part := range base64Lines().FindAllString(text, -1) {
		decoded, _ := base64.StdEncoding.DecodeString(part) // what is no such part holds no block
		blocks = append(blocks, blocksIn(string(decoded))...)
	}
	var sound [][]byte // prose can name the markers, and a mail's second copy may be cut short
	var whole string
	for _, block := range blocks {
		raw, err := digits.DecodeString(block.digits)
		end := max(len(raw)-checksumSize, 0)
		if sum := sha256.Sum256(raw[:end]); err == nil && bytes.Equal(raw[end:], sum[:checksumSize]) {
			sound, whole = append(sound, raw[:end]), block.digits
		}
	}
	switch sound = slices.CompactFunc(sound, bytes.Equal); {
	case len(blocks) == 0:
		return nil, errors.New("it holds no invitation, which is plain text that starts with BEGIN LANTERNPOST INVITATION")
	case len(sound) == 0:
		return nil, errDamaged
	case len(sound) > 1:
		return nil, errors.New("it holds several invitations: keep only one")
	case slices.ContainsFunc(blocks, func(b block) bool { return b.mayBeOtherThan(whole) }): // the sound one may be what that replaces
		return nil, errors.New("it holds several invitations, and one is damaged or cut short: copy all of the newest again, and keep only that")
	}
	return sound[0], nil
}

// block is the digits that follow an opening marker, or precede a closing one that has none.
type block struct {
	digits string
	closed bool
}

func blocksIn(text string) (blocks []block) {
	for i, opened := range strings.Split(essence(markup().ReplaceAllString(filler.Replace(text), "")), opening) {
		pieces := strings.Split(opened, closing)
		for j, piece := range pieces {
			if closed := j < len(pieces)-1; closed || i > 0 && j == 0 {
				blocks = append(blocks, block{piece, closed})
			}
		}
	}
	return blocks
}

// mayBeOtherThan reports whether the block is neither the start of whole nor prose that names a marker.
func (b block) mayBeOtherThan(whole string) bool {
	return !strings.HasPrefix(whole, b.digits) && (b.closed && len(b.digits) >= lineLength || strings.Contains(b.digits, firstDigits))
}

// essence keeps only ASCII's letters, in upper case, and its digits.
func essence(text string) string {
	return lookalikes.Replace(strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, strings.ToUpper(text)))
}

func inGroups(raw []byte, length int, between string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk(digits.AppendEncode(nil, raw), length)), []byte(between)))
}

// Fingerprint covers all of an invitation, since a false bridge or entry betrays a source as a false key does a tip.
type Fingerprint string

func fingerprintOf(sum [sha256.Size]byte) Fingerprint {
	return Fingerprint(inGroups(sum[:fingerprintSize], 5, "-"))
}

// Matches reports whether typed is all of the fingerprint, however it is spaced.
func (f Fingerprint) Matches(typed string) bool { return essence(string(f)) == essence(typed) }

// Check is Matches, and tells a slip in typing from another fingerprint where it can.
func (f Fingerprint) Check(typed string) error {
	if got, want := len(essence(typed)), len(essence(string(f))); got != want {
		return fmt.Errorf("the invitation does not have that fingerprint: a whole one has %d letters and digits, and that one has %d", want, got)
	} else if !f.Matches(typed) {
		return errors.New("the invitation does not have that fingerprint, so do not use it: it may be out of date, or forged")
	}
	return nil
}
