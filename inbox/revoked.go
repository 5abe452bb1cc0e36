package inbox

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"

	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// revokedFile has the digests of the tokens that were revoked on this machine. A restore of the store leaves it alone.
const revokedFile = "revoked.tokens"

// RevokeToken makes every process refuse a token's further calls. If a restore brings the token back,
// this machine revokes it again as soon as it checks or lists any token, unless its folder has gone back too.
func (in *Inbox) RevokeToken(ctx context.Context, name string) error {
	name, _ = seal.ParseName(name) // none has a bad one
	tokens, err := using(ctx, in, in.store.Tokens)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(tokens, func(t Token) bool { return t.Name == name })
	if i < 0 {
		return ErrNotFound
	}
	if err := config.UpdateSecret(in.revoked, func(old []byte) ([]byte, error) { return append(old, revokedLine(tokens[i])...), nil }); err != nil {
		in.logger.Warn("a restore would bring a revoked token back, since "+revokedFile+" cannot be written", "token", name)
	}
	return in.dropToken(ctx, tokens[i])
}

// Tokens returns the named tokens, oldest first.
func (in *Inbox) Tokens(ctx context.Context) (valid []Token, _ error) {
	revoked, err := config.ReadFile(in.revoked)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	stored, err := using(ctx, in, in.store.Tokens)
	for _, token := range stored {
		if !bytes.Contains(revoked, revokedLine(token)) {
			valid = append(valid, token)
		} else if err := in.dropToken(ctx, token); err != nil {
			return nil, err
		}
	}
	return valid, err
}

func revokedLine(token Token) []byte { return append(hex.AppendEncode(nil, token.Digest[:]), '\n') }

func (in *Inbox) dropToken(ctx context.Context, token Token) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.DropToken(ctx, token) })
}
