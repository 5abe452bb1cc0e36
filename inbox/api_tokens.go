package inbox

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/seal"
)

// Token is a reporter's named right to read and answer streams through the API.
type Token = store.Token

// ErrForbidden means that a named token lacks the right to a call.
var ErrForbidden = errors.New("this token lacks the right to do that")

var errRetiredToken = errors.New("an earlier release made this token, which could reach every stream, so it no longer works: " +
	"the inbox's operator replaces it with `lanternpost inbox token revoke NAME` and `token add NAME`")

const (
	routeHorizon        = "GET /v1/horizon"
	routeListStreams    = "GET /v1/streams"
	routeReadStream     = "GET /v1/streams/{stream}/messages"
	routeOpenAttachment = "GET /v1/messages/{ref}/attachment"
	routeListReplies    = "GET /v1/streams/{stream}/replies"
	routePostReply      = "POST /v1/streams/{stream}/replies"
	routePostFile       = "POST /v1/streams/{stream}/files"
	routeStreamNow      = "GET /v1/streams/{stream}/now"
	routeDeleteMessage  = "DELETE /v1/messages/{ref}"
	routeDeleteStream   = "DELETE /v1/streams/{stream}"
	routeDeleteReply    = "DELETE /v1/streams/{stream}/replies/{ref}"
	routeWithdrawByKey  = "DELETE /v1/streams/{stream}/replies"
	routeBan            = "PUT /v1/streams/{stream}/ban"
	routeLiftBan        = "DELETE /v1/streams/{stream}/ban"
)

// A named token may make only these calls, so a new route is closed to it. A consumer's step
// would delete messages or hide them from a service, and events would show just when a source is connected.
var (
	reportersRoutes = []string{
		routeListStreams, routeReadStream, routeOpenAttachment, routeListReplies,
		routePostReply, routePostFile, routeHorizon, routeMachines, routeDigests, routeStarts, routeMasthead, routeSetMasthead,
	}
	deletersRoutes = []string{routeStreamNow, routeDeleteMessage, routeDeleteStream, routeDeleteReply, routeWithdrawByKey, routeBan, routeLiftBan}
)

// callerKey is the key under which a request's context holds the name of its token, if that has one.
type callerKey struct{}

func tokenOf(r *http.Request) string {
	if scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return given
	}
	return ""
}

// withPresentToken lets the token that is in the folder now stand for the one that was there at the start, since the commands send that.
func (c Config) withPresentToken(atStart string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if given := tokenOf(r); len(given) >= minToken && !sameToken(given, atStart) {
			if present, err := c.token(); err == nil && sameToken(given, present) {
				r = r.Clone(r.Context())
				r.Header.Set("Authorization", "Bearer "+atStart)
			}
		}
		next.ServeHTTP(w, r)
	})
}

func sameToken(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

// admit returns the context in which to serve a call to route. ownToken opens every route.
func (in *Inbox) admit(ctx context.Context, route, given, ownToken string) (context.Context, error) {
	if len(given) < minToken {
		return nil, errUnauthorized
	} else if sameToken(given, ownToken) {
		return ctx, nil
	}
	held := in.do(ctx, in.store.CheckServesTokens) // first, since resuming deletes the tokens
	if isEarlierToken(given, ownToken) {
		return ctx, held
	}
	tokens, err := in.acceptedTokens(ctx)
	if err != nil || held != nil && !errors.Is(held, ErrHeld) { // whose cause is not for a stranger to know
		return nil, errors.New("the inbox cannot check the token just now, since its store does not answer")
	}
	digest := sha256.Sum256([]byte(given))
	i := slices.IndexFunc(tokens, func(t Token) bool { return t.Digest == digest })
	if i < 0 {
		return nil, errUnauthorized
	} else if held != nil {
		return nil, held
	} else if tokens[i].Retired() {
		return nil, errRetiredToken
	} else if slices.Contains(reportersRoutes, route) || tokens[i].MayDelete && slices.Contains(deletersRoutes, route) {
		return context.WithValue(ctx, callerKey{}, tokens[i].Name), nil
	}
	return nil, ErrForbidden
}

// logged logs an act with its token's name, unless it has failed.
func (in *Inbox) logged(ctx context.Context, act string, err error) error {
	name, named := ctx.Value(callerKey{}).(string)
	if !named {
		name = tokenFile
	}
	if err == nil {
		in.logger.Info("a caller of the API "+act, "token", name)
	} else if status, _ := describe(err); named && status == http.StatusServiceUnavailable { // or to hang up would keep it from the log
		in.logger.Info("a caller of the API may have "+act, "token", name)
	}
	return err
}

// loggedIfNamed is for what services also do as each message comes. To log theirs would date the messages.
func (in *Inbox) loggedIfNamed(ctx context.Context, act string, err error) error {
	if ctx.Value(callerKey{}) == nil {
		return err
	}
	return in.logged(ctx, act, err)
}

// AddToken makes a named token, and returns its secret, of which the store keeps only a digest. It is valid at once in
// every process of the inbox. A name has up to 32 ASCII letters, digits, hyphens and underscores, and there may be 256.
//
// The token is a reporter's: it reads nothing unsealed, and answers or deletes only with a proof that a tip is sealed for its holder.
func (in *Inbox) AddToken(ctx context.Context, name string, mayDelete bool) (secret string, _ error) {
	return in.addToken(ctx, name, mayDelete, false)
}

// AddTokenForAllStreams is AddToken, for a token that reads and answers every stream, sealed or not, and may delete anything if it may delete.
func (in *Inbox) AddTokenForAllStreams(ctx context.Context, name string, mayDelete bool) (secret string, _ error) {
	return in.addToken(ctx, name, mayDelete, true)
}

func (in *Inbox) addToken(ctx context.Context, name string, mayDelete, allStreams bool) (secret string, _ error) {
	name, err := seal.ParseName(name)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errBadRequest, err)
	} else if _, err := in.Tokens(ctx); err != nil { // which frees the name of a revoked one that a restore has brought back
		return "", err
	}
	if secret = rand.Text(); !allStreams {
		secret = narrowPrefix + secret
	}
	return secret, in.do(ctx, func(ctx context.Context) error {
		return in.store.AddToken(ctx, Token{Name: name, MayDelete: mayDelete, OwnTips: !allStreams, AllStreams: allStreams, Digest: sha256.Sum256([]byte(secret))})
	})
}

type secretBody struct {
	Secret string `json:"secret"`
}

func (in *Inbox) serveTokens(r *request) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		tokens, err := in.Tokens(ctx)
		return append([]Token{}, tokens...), err
	})
}

func (in *Inbox) serveAddToken(r *request) (any, error) {
	name, mayDelete, allStreams := r.value("name"), r.choice("may_delete", "false", "true"), r.choice("all_streams", "false", "true")
	return r.unlessBad(func(ctx context.Context) (any, error) {
		secret, err := in.addToken(ctx, name, mayDelete, allStreams)
		return secretBody{secret}, in.logged(ctx, "added the token "+name, err)
	})
}

func (in *Inbox) serveRevokeToken(r *request) (any, error) {
	name, asOf := r.value("name"), r.asOf("tokens/NAME")
	return r.unlessBad(func(ctx context.Context) (any, error) {
		return nil, in.logged(ctx, "revoked the token "+name, in.revokeToken(ctx, name, asOf))
	})
}

// AddToken is [Inbox.AddToken].
func (r *Remote) AddToken(ctx context.Context, name string, mayDelete bool) (secret string, _ error) {
	return r.addToken(ctx, name, mayDelete, "")
}

// AddTokenForAllStreams is [Inbox.AddTokenForAllStreams].
func (r *Remote) AddTokenForAllStreams(ctx context.Context, name string, mayDelete bool) (secret string, _ error) {
	return r.addToken(ctx, name, mayDelete, "&all_streams=true")
}

func (r *Remote) addToken(ctx context.Context, name string, mayDelete bool, more string) (secret string, _ error) {
	answer, err := fetch[secretBody](ctx, r, http.MethodPost, fmt.Sprintf("tokens/%s?may_delete=%t%s", pathWord(name), mayDelete, more), nil)
	return answer.Secret, err
}

// RevokeToken is [Inbox.RevokeToken].
func (r *Remote) RevokeToken(ctx context.Context, name string) error {
	return r.changeAsOfNow(ctx, http.MethodDelete, "tokens/"+pathWord(name), "", url.Values{})
}

// Tokens is [Inbox.Tokens].
func (r *Remote) Tokens(ctx context.Context) ([]Token, error) { return get[[]Token](ctx, r, "tokens") }
