package inbox

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestKeysThatWouldDecodeAlikeAreRefused(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "hello"))
	for key, want := range map[string]int{
		`m\udce4r`: 400, `\ud83d`: 400, `\ud83d\ud83d`: 400, `\ude00\ud83d`: 400, `\\\udce4`: 400,
		`\ud83d\uDE00`: 200, `\\udce4`: 200, `\ufffd`: 200, `\u00e4`: 200,
	} {
		body := fmt.Sprintf(`[{"stream": "%v", "key": "%s"}]`, source.State().ID(), key)
		request, answer := httptest.NewRequest(http.MethodPost, "/v1/replies", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set(horizonHeader, firstHorizon)
		request.Header.Set("Authorization", "Bearer "+testToken)
		if r.Handler(testToken).ServeHTTP(answer, request); answer.Code != want {
			t.Errorf("the key %s gave %d, %s", key, answer.Code, answer.Body)
		}
	}
}

func FuzzStringsDecodeExactly(f *testing.F) {
	f.Add(`"\ud83d\ude00\\\udce4"`)
	f.Fuzz(func(t *testing.T, text string) {
		var decoded string
		if decodeStrictly([]byte(text), &decoded, "a string") != nil {
			return
		}
		if strings.Contains(decoded, "\ufffd") && !strings.Contains(text, "\ufffd") && !strings.Contains(strings.ToLower(text), `\ufffd`) {
			t.Errorf("%q decodes to %q", text, decoded)
		}
	})
}
