package seal

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

const (
	mastheadPurpose = "lanternpost masthead 1"
	newsroomWord    = "NEWSROOM-KEY-1"
)

// Masthead is a newsroom's reporters, in the order of their names. Its Stamp is zero if no newsroom key has signed it.
type Masthead struct {
	Stamp
	Reporters Cards `json:"reporters"`
}

// Stamp is a newsroom key's word for some reporters.
type Stamp struct {
	Newsroom keys.ID `json:"newsroom" toml:"newsroom"`
	// Serial puts a key's stamps in order. Until is the time, in seconds since 1970, by which there will be a later one.
	Serial    int64  `json:"serial" toml:"serial"`
	Until     int64  `json:"until" toml:"until"`
	Signature string `json:"signature" toml:"signature"`
}

// IsZero reports whether there is no newsroom key.
func (s Stamp) IsZero() bool { return s == Stamp{} }

// SharesKey reports whether one newsroom key has made both.
func (s Stamp) SharesKey(other Stamp) bool { return !s.IsZero() && s.Newsroom == other.Newsroom }

// Follows reports whether the same key has made s after other.
func (s Stamp) Follows(other Stamp) bool { return s.SharesKey(other) && s.Serial > other.Serial }

// Due returns Until.
func (s Stamp) Due() time.Time { return time.Unix(s.Until, 0).UTC() }

func (m Masthead) signedText() []byte {
	return fmt.Appendf(nil, "%s %d %d %s", m.Newsroom, m.Serial, m.Until, m.Reporters.sorted())
}

func (all Cards) sorted() Cards {
	return slices.SortedFunc(slices.Values(all), func(a, b Card) int { return cmp.Compare(a.Name, b.Name) })
}

// Check refuses what the key in its Stamp has not signed. Whether that key is the newsroom's is for the caller to check.
func (m Masthead) Check() error {
	if len(m.Reporters) == 0 {
		return errors.New("a masthead needs a reporter")
	} else if signature, err := hex.DecodeString(m.Signature); err != nil || m.Serial <= 0 || !m.Newsroom.Verify(mastheadPurpose, m.signedText(), signature) {
		return errors.New("the masthead was changed after it was signed")
	}
	return m.Reporters.Check()
}

// Text returns what ParseMasthead reads.
func (m Masthead) Text() string {
	text, _ := json.MarshalIndent(m, "", " ") // all of it encodes
	return string(text) + "\n"
}

// ParseMasthead returns one that passes Check. Its errors never show the text, which may be a key.
func ParseMasthead(text string) (m Masthead, _ error) {
	if len(text) > message.MaxMasthead || json.Unmarshal([]byte(text), &m) != nil {
		return Masthead{}, errors.New("not a masthead, which `lanternpost reporter masthead sign` writes")
	}
	m.Reporters = m.Reporters.sorted()
	return m, m.Check()
}

// NewsroomKey signs mastheads, and opens nothing. It never prints.
type NewsroomKey struct{ seed crypt.Secret }

// NewNewsroomKey draws one.
func NewNewsroomKey() *NewsroomKey { return &NewsroomKey{crypt.NewSecret()} }

// Export returns the secret text that ParseNewsroomKey reads.
func (k *NewsroomKey) Export() string { return fmt.Sprintf("%s %x\n", newsroomWord, k.seed[:]) }

// ParseNewsroomKey is the inverse of Export.
func ParseNewsroomKey(text string) (*NewsroomKey, error) {
	digits, marked := strings.CutPrefix(strings.ToUpper(strings.Join(strings.Fields(text), "")), newsroomWord)
	seed, err := hex.DecodeString(digits)
	if !marked || err != nil || len(seed) != len(crypt.Secret{}) {
		return nil, errors.New("not a newsroom's key")
	}
	return &NewsroomKey{crypt.Secret(seed)}, nil
}

// Sign makes a masthead that follows an earlier one, whatever the clock said then.
func (k *NewsroomKey) Sign(reporters Cards, earlier Stamp, now time.Time, life time.Duration) (Masthead, error) {
	return k.sign(reporters, max(now.UnixMilli(), earlier.Serial+1), now.Add(life))
}

// Renew signs the same reporters again. Its serial ignores the clock, so that the renewal of an old copy never follows a change that was signed since.
func (k *NewsroomKey) Renew(earlier Masthead, until time.Time) (Masthead, error) {
	return k.sign(earlier.Reporters, earlier.Serial+1, until)
}

func (k *NewsroomKey) sign(reporters Cards, serial int64, until time.Time) (Masthead, error) {
	signer := keys.FromSeed(k.seed)
	m := Masthead{Stamp{Newsroom: signer.ID(), Serial: serial, Until: until.Unix()}, reporters.sorted()}
	m.Signature = hex.EncodeToString(signer.Sign(mastheadPurpose, m.signedText()))
	return m, m.Check()
}

// Format implements fmt.Formatter, and hides the key.
func (NewsroomKey) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[newsroom's key]") }
