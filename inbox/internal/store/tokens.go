package store

import (
	"context"
	"fmt"
	"slices"
)

// MaxTokens is the most named tokens. They share one row of the first shard.
const MaxTokens = 256

// MaxRevoked is how many of the last revocations the store lists, for the machines that were away.
const MaxRevoked = 4 * MaxTokens

// Token is a named right to call the API.
type Token struct {
	Name       string   `json:"name"`
	MayDelete  bool     `json:"may_delete"`
	OwnTips    bool     `json:"own_tips"`    // it serves only what is sealed for its reporter
	AllStreams bool     `json:"all_streams"` // it serves every stream
	Digest     [32]byte `json:"-"`           // of its secret
}

// Retired reports whether an earlier release made the token without a record of how far it was meant to reach. It opens nothing.
func (t Token) Retired() bool { return !t.OwnTips && !t.AllStreams }

func (t *Token) fields(c *codec) {
	characters(&t.Name, c)
	c.flags(&t.MayDelete, &t.OwnTips, &t.AllStreams)
	c.array(t.Digest[:])
}

type tokensRecord []Token

func (r *tokensRecord) fields(c *codec) { many(c, (*[]Token)(r), (*Token).fields) }

// revokedRecord has the digests of the tokens that were revoked last.
type revokedRecord [][32]byte

func (r *revokedRecord) fields(c *codec) {
	many(c, (*[][32]byte)(r), func(digest *[32]byte, c *codec) { c.array(digest[:]) })
}

func revokedKey() key { return in(tableTokens).byte('r') }

// Revoked returns the digests of the tokens that were revoked last.
func (store *Store) Revoked(ctx context.Context) ([][32]byte, error) {
	var call tokensCall
	err := store.do(ctx, 0, &call)
	return call.revoked, err
}

// Revocations returns a channel that is closed when a token may have been revoked, or brought back.
func (store *Store) Revocations() <-chan struct{} { return store.revocations.next() }

// Tokens returns those that are valid now, whichever process has changed them.
func (store *Store) Tokens(ctx context.Context) ([]Token, error) {
	var call tokensCall
	err := store.do(ctx, 0, &call)
	return call.tokens, err
}

// AddToken refuses a name that is in use.
func (store *Store) AddToken(ctx context.Context, token Token) error {
	return store.do(ctx, 0, &tokensCall{add: token})
}

// DropToken goes by the digest, and lists that as revoked even if the token is gone already. If it fails, UnsavedRevocations has it.
func (store *Store) DropToken(ctx context.Context, token Token) error {
	err := store.do(ctx, 0, &tokensCall{revoke: token})
	if err == nil {
		store.unsaved.Delete(token.Digest)
	} else if _, known := store.unsaved.LoadOrStore(token.Digest, true); !known {
		store.revocations.raise()
	}
	return err
}

// UnsavedRevocations returns the digests of the tokens that this process has failed to drop.
func (store *Store) UnsavedRevocations() (digests [][32]byte) {
	for digest := range store.unsaved.Range {
		digests = append(digests, digest.([32]byte))
	}
	return digests
}

// tokensCall only reads, if both of its tokens are zero.
type tokensCall struct {
	smallCall
	ticket
	add, revoke Token
	tokens      tokensRecord
	revoked     revokedRecord
}

func (k *tokensCall) request(c *codec) {
	k.add.fields(c)
	k.revoke.fields(c)
	k.ticketFields(c)
}

func (k *tokensCall) answer(c *codec) {
	if k.tokens.fields(c); !c.ended() {
		k.revoked.fields(c)
	}
}

func (k *tokensCall) on(ctx context.Context, s *shard) error {
	own, add, revoke := k.ticket, k.add, k.revoke
	op := operation{looks: add == Token{} && revoke == Token{}}
	found, err := transact(ctx, s.lane, op, func(t *txn) (_ tokensCall, err error) {
		if add != (Token{}) {
			err = t.onceOnly(own, func() error { return t.addToken(add) })
		} else if revoke != (Token{}) {
			t.dropToken(revoke.Digest)
		}
		revoked, _ := load[revokedRecord](t, revokedKey())
		return tokensCall{tokens: t.tokens(), revoked: revoked}, err
	})
	k.tokens, k.revoked = found.tokens, found.revoked
	return err
}

func (t *txn) tokens() tokensRecord {
	tokens, _ := load[tokensRecord](t, in(tableTokens))
	return tokens
}

func (t *txn) addToken(token Token) error {
	switch tokens := t.tokens(); {
	case t.isHeld(): // resuming may delete it
		return ErrHeld
	case slices.Contains(tokens, token):
	case slices.ContainsFunc(tokens, func(other Token) bool { return other.Name == token.Name }):
		return fmt.Errorf("%w: a token has that name already, so revoke it first", ErrInvalid)
	case len(tokens) >= MaxTokens:
		return fmt.Errorf("%w: an inbox has at most %d tokens", ErrInvalid, MaxTokens)
	default:
		t.save(in(tableTokens), new(append(tokens, token)))
	}
	return nil
}

func (t *txn) dropToken(digest [32]byte) {
	tokens := t.tokens()
	if i := slices.IndexFunc(tokens, func(token Token) bool { return token.Digest == digest }); i >= 0 {
		t.save(in(tableTokens), new(slices.Delete(tokens, i, i+1)))
	}
	if revoked, _ := load[revokedRecord](t, revokedKey()); !slices.Contains(revoked, digest) {
		t.save(revokedKey(), new(append(revoked[max(0, len(revoked)+1-MaxRevoked):], digest)))
		t.notices = append(t.notices, notice{kind: noticeRevoked})
	}
}
