package store

import (
	"context"
	"fmt"
	"slices"
)

// MaxTokens is the most named tokens. They share one row of the first shard.
const MaxTokens = 256

// Token is a named right to call the API.
type Token struct {
	Name      string   `json:"name"`
	MayDelete bool     `json:"may_delete"`
	Digest    [32]byte `json:"-"` // of its secret
}

func (t *Token) fields(c *codec) {
	characters(&t.Name, c)
	c.flags(&t.MayDelete)
	c.array(t.Digest[:])
}

type tokensRecord []Token

func (r *tokensRecord) fields(c *codec) { many(c, (*[]Token)(r), (*Token).fields) }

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

// DropToken does nothing if that is gone already.
func (store *Store) DropToken(ctx context.Context, token Token) error {
	return store.do(ctx, 0, &tokensCall{revoke: token})
}

// tokensCall only reads, if both of its tokens are zero.
type tokensCall struct {
	smallCall
	add, revoke Token
	tokens      tokensRecord
}

func (k *tokensCall) request(c *codec) {
	k.add.fields(c)
	k.revoke.fields(c)
}

func (k *tokensCall) answer(c *codec) { k.tokens.fields(c) }

func (k *tokensCall) on(ctx context.Context, s *shard) (err error) {
	add, revoke, row := k.add, k.revoke, key(in(tableTokens))
	k.tokens, err = transact(ctx, s.lanes[0], operation{expect: []key{row}}, func(t *txn) (tokensRecord, error) {
		tokens, _ := load[tokensRecord](t, row)
		switch {
		case slices.Contains(tokens, revoke):
			tokens = slices.DeleteFunc(tokens, func(t Token) bool { return t == revoke })
		case add == Token{} || slices.Contains(tokens, add):
			return tokens, nil
		case slices.ContainsFunc(tokens, func(t Token) bool { return t.Name == add.Name }):
			return nil, fmt.Errorf("%w: a token has that name already, so revoke it first", ErrInvalid)
		case len(tokens) >= MaxTokens:
			return nil, fmt.Errorf("%w: an inbox has at most %d tokens", ErrInvalid, MaxTokens)
		default:
			tokens = append(tokens, add)
		}
		t.save(row, &tokens)
		return tokens, nil
	})
	return err
}
