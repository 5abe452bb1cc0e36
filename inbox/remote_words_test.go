package inbox

import (
	"errors"
	"math"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
)

func TestANameOfDotsReachesItsOwnRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routes := http.NewServeMux()
		routes.HandleFunc("POST /v1/consumers/{name}/next", func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"code":"`+codeBadRequest+`"}`, http.StatusBadRequest)
		})
		ctx, remote := pipedRemote(t, false, func(w http.ResponseWriter, r *http.Request, _ func()) { routes.ServeHTTP(w, r) })
		for _, name := range []string{".", ".."} {
			if _, err := remote.Next(ctx, name, Step{}); !errors.Is(err, errBadRequest) {
				t.Errorf("%q gave %v", name, err)
			}
		}
	})
}

func TestAQueryTakesEverySerialThatAReplyMayHave(t *testing.T) {
	r := &request{Request: new(http.Request), unread: url.Values{"serial": {"18446744073709551615"}}}
	if got := r.outgoing().Serial; got != math.MaxUint64 {
		t.Errorf("the serial is %d", got)
	}
}
