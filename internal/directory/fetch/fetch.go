// Package fetch makes bounded HTTP requests to authorities.
package fetch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"lanternpost/internal/transport/tcp"
)

// Dial opens a TCP connection.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// NewClient returns a client that uses no proxy, follows no redirect and holds
// no idle connection. A nil dial means tcp.Dial.
func NewClient(dial Dial) *http.Client {
	if dial == nil {
		dial = tcp.Dial
	}
	return &http.Client{
		Transport:     &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: 8 << 10},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Refusal is an answer other than 200 OK.
type Refusal struct {
	Status int
	Body   []byte
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("%s: %.200q", http.StatusText(r.Status), bytes.TrimSpace(r.Body))
}

// Get returns the body at path, if it has at most limit bytes.
func Get(ctx context.Context, client *http.Client, address, path string, limit int64) ([]byte, error) {
	return Do(ctx, client, http.MethodGet, address, path, nil, limit)
}

// Do is Get for any method.
func Do(ctx context.Context, client *http.Client, method, address, path string, body []byte, limit int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, limit+1))
	switch {
	case err != nil:
		return nil, err
	case int64(len(answer)) > limit:
		return nil, fmt.Errorf("%s answered with more than %d bytes", address, limit)
	case response.StatusCode != http.StatusOK:
		return nil, &Refusal{response.StatusCode, answer}
	}
	return answer, nil
}
