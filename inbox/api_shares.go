package inbox

import (
	"context"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
)

// tokenShares keep a reporter's token to half of the memory for posted texts, and of that for files. It has a share for each name that the operator has given a token.
type tokenShares struct{ byName sync.Map }

type tokenShare struct{ texts, files *semaphore.Weighted }

// borrow waits until a named token's call fits its share.
func (s *tokenShares) borrow(ctx context.Context, r *http.Request) (release func(), _ error) {
	if r.ContentLength == 0 || !strings.HasPrefix(tokenOf(r), narrowPrefix) {
		return func() {}, nil
	}
	known, _ := s.byName.LoadOrStore(ctx.Value(callerKey{}), tokenShare{semaphore.NewWeighted(postedBytes / 2), semaphore.NewWeighted(postedBytes / 2)})
	if strings.HasSuffix(r.URL.Path, "/files") {
		return borrowFor(ctx, known.(tokenShare).files, r.ContentLength, fileMemory)
	}
	return borrowFor(ctx, known.(tokenShare).texts, r.ContentLength, postedBytes/2)
}
