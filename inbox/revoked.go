package inbox

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/seal"
)

// revokedFile has the digests of revoked tokens. Each machine keeps one, since the store can go back without its folder.
const revokedFile = "revoked.tokens"

// revokedElsewhere returns where the user's settings have a copy of revokedFile, since the whole folder can go back too. Its name outlasts a change of key.
func (in *Inbox) revokedElsewhere() string {
	settings, err := secondFolder()
	if err != nil || in.store.SealKey == [32]byte{} { // stores without a key must not share one file
		return ""
	}
	name := crypt.Secret(in.store.SealKey).Derive("lanternpost revocations 1")
	return filepath.Join(settings, fmt.Sprintf("%x-%s", name[:8], revokedFile))
}

// RevokeToken makes every process end a token's open calls, and refuse its further ones. Each notes that in its folder and in its user's settings,
// and revokes the token again if a restore brings it back.
func (in *Inbox) RevokeToken(ctx context.Context, name string) error {
	return in.revokeToken(ctx, name, "")
}

func (in *Inbox) revokeToken(ctx context.Context, name string, asOf store.AsOf) error {
	token, err := in.tokenNamed(ctx, name)
	if err != nil {
		return err
	} else if asOf != "" && asOf != tokenAsOf(token) {
		return store.ErrOutdated
	} else if err := in.dropToken(ctx, token); err != nil {
		_ = in.noteRevoked(token.Digest) // the user's settings may be on another disk
		return errors.New("the token is not yet revoked for good, since " + err.Error() + ". This machine refuses it meanwhile, but may forget that in a restart, so run this again")
	}
	return in.noteRevoked(token.Digest)
}

func (in *Inbox) tokenNamed(ctx context.Context, name string) (Token, error) {
	name, _ = seal.ParseName(name) // none has a bad one
	tokens, err := using(ctx, in, in.store.Tokens)
	i := slices.IndexFunc(tokens, func(t Token) bool { return t.Name == name })
	if err != nil || i < 0 {
		return Token{}, cmp.Or(err, ErrNotFound)
	}
	return tokens[i], nil
}

// Tokens returns the named tokens, oldest first.
func (in *Inbox) Tokens(ctx context.Context) ([]Token, error) {
	valid, _, err := in.siftTokens(ctx) // a store that takes no writes must not shut the others out
	return valid, err
}

// acceptedTokens is Tokens without those that this process has failed to revoke.
func (in *Inbox) acceptedTokens(ctx context.Context) ([]Token, error) {
	tokens, err := in.Tokens(ctx)
	unsaved := in.store.UnsavedRevocations()
	return slices.DeleteFunc(tokens, func(t Token) bool { return slices.Contains(unsaved, t.Digest) }), err
}

// siftTokens revokes again those that a restore has brought back.
func (in *Inbox) siftTokens(ctx context.Context) (valid []Token, undropped, _ error) {
	revoked, err := in.readRevoked()
	if err != nil {
		return nil, nil, err
	}
	stored, err := using(ctx, in, in.store.Tokens)
	for _, token := range stored {
		if !revoked.has(token.Digest) {
			valid = append(valid, token)
		} else if !slices.Contains(in.store.UnsavedRevocations(), token.Digest) { // which keepRevocations tries again
			undropped = errors.Join(undropped, in.dropToken(ctx, token))
		}
	}
	return valid, undropped, err
}

func (in *Inbox) dropToken(ctx context.Context, token Token) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.DropToken(ctx, token) })
}

// revokedText is what revokedFile holds, in lower case.
type revokedText []byte

func (text revokedText) has(digest [32]byte) bool {
	return bytes.Contains(text, hex.AppendEncode(nil, digest[:]))
}

func (text revokedText) digests() (digests [][32]byte) {
	for word := range bytes.FieldsSeq(bytes.TrimPrefix(text, []byte("\ufeff"))) {
		if digest, _ := hex.AppendDecode(nil, word); len(digest) == 32 && !slices.Contains(digests, [32]byte(digest)) {
			digests = append(digests, [32]byte(digest))
		}
	}
	return digests
}

func (in *Inbox) readRevoked() (revokedText, error) {
	own, err := readRevokedFile(in.revoked)
	copied, _ := readRevokedFile(in.revokedElsewhere()) // a user may have no settings, of which noteRevoked warns
	return slices.Concat(own, []byte("\n"), copied), err
}

func readRevokedFile(path string) (revokedText, error) {
	text, err := config.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return bytes.ToLower(text), err
}

var errUnnoted = errors.New("the token is revoked, but a restore could bring it back until " + revokedFile + " can be written, which the inbox keeps trying")

func (in *Inbox) noteRevoked(digests ...[32]byte) error {
	if err := noteRevokedIn(in.revokedElsewhere(), digests); err != nil {
		in.logger.Warn("could not note a revocation in the user's settings, so an old copy of the whole folder would undo it", "error", err)
	}
	if err := noteRevokedIn(in.revoked, digests); err != nil {
		return fmt.Errorf("%w: %w", errUnnoted, err)
	}
	return nil
}

func noteRevokedIn(path string, digests [][32]byte) error {
	if path == "" && len(digests) > 0 {
		return errors.New("the user has no home folder")
	}
	noted, err := readRevokedFile(path)
	if digests = slices.DeleteFunc(slices.Clone(digests), noted.has); len(digests) == 0 {
		return nil
	} else if err == nil {
		err = config.UpdateSecret(path, func(text []byte) ([]byte, error) {
			for _, digest := range slices.DeleteFunc(digests, revokedText(text).has) {
				text = fmt.Appendf(text, "%x\n", digest)
			}
			return text, nil
		})
	}
	return err
}

// keepRevocations gives the folder and the store each other's revocations: at the start, at each
// revocation, whenever the store may have been replaced, and a while after a failure, which itself counts as a change.
func (in *Inbox) keepRevocations() {
	warnings := rate.Sometimes{Interval: time.Hour}
	for in.ctx.Err() == nil {
		changed, retry := in.store.Revocations(), (<-chan time.Time)(nil)
		if err := in.shareRevocations(); err != nil {
			if changed, retry = nil, time.After(sweepInterval); errors.Is(err, errUnnoted) {
				warnings.Do(func() { in.logger.Warn("could not note a revocation", "error", err) })
			}
		}
		select {
		case <-changed:
		case <-retry:
		case <-in.ctx.Done():
		}
	}
}

func (in *Inbox) shareRevocations() error {
	for _, digest := range in.store.UnsavedRevocations() {
		if err := in.dropToken(in.ctx, Token{Digest: digest}); err != nil {
			return err
		}
	}
	if _, undropped, err := in.siftTokens(in.ctx); err != nil || undropped != nil {
		return errors.Join(err, undropped)
	}
	digests, err := using(in.ctx, in, in.store.Revoked)
	if err != nil {
		return err
	}
	noted, err := in.readRevoked()
	unlisted := slices.DeleteFunc(noted.digests(), func(digest [32]byte) bool { return slices.Contains(digests, digest) })
	room := max(0, store.MaxRevoked-len(digests)) // or machines would push each other's out without end
	for _, digest := range unlisted[max(0, len(unlisted)-room):] {
		err = errors.Join(err, in.dropToken(in.ctx, Token{Digest: digest}))
	}
	return errors.Join(err, in.noteRevoked(digests...))
}
