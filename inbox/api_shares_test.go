package inbox

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/testkit"
)

func TestOneReportersSlowPostsHoldUpNobodyElse(t *testing.T) {
	onFakeTimeWith(t, vfs.NewMem(), Config{}, func(r *rig, _ lines) {
		api := r.Handler("")
		post := func(token string, key int, content io.Reader) (status <-chan int) {
			call, answered := httptest.NewRequestWithContext(r.ctx, http.MethodPost, fmt.Sprintf("/v1/streams/%v/replies?key=%d", NotesStream, key), content), make(chan int, 1)
			call.Header.Set("Authorization", "Bearer "+token)
			call.Header.Set(horizonHeader, firstHorizon)
			call.ContentLength = MaxMessageSize
			go func() {
				answer := httptest.NewRecorder()
				api.ServeHTTP(answer, call)
				answered <- answer.Code
			}()
			return answered
		}
		slow := must(r.AddToken(r.ctx, "slow", false))
		for key := range 8 {
			content, body := io.Pipe()
			status := post(slow, key, content)
			defer func() { <-status }()
			time.AfterFunc(20*time.Second, func() { body.CloseWithError(io.ErrUnexpectedEOF) })
		}
		synctest.Wait()
		began := time.Now()
		status := post(must(r.AddToken(r.ctx, "honest", false)), 8, bytes.NewReader(testkit.Random(MaxMessageSize)))
		if code := <-status; code/100 != 2 || time.Since(began) > 10*time.Second {
			r.t.Errorf("another reporter got %d after %v", code, time.Since(began))
		}
	})
}
