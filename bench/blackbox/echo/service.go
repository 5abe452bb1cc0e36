package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// horizon is how far the inbox, which has one shard, is known to have come.
var horizon = "1:0"

var web = &http.Client{Timeout: 20 * time.Second}

// Run answers under each message's ref, so a message that was saved twice is echoed twice.
func (c serviceCommand) Run() error {
	for acted := []string{}; ; {
		var page []struct {
			Ref, Stream string
			Body        []byte
			Attachment  *struct{ Name string }
		}
		step, _ := json.Marshal(map[string]any{"ack": acted, "delete": true, "wait": 5}) // it holds only plain values
		answer, err := c.insist(http.MethodPost, "consumers/echo/next", step)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(answer, &page); err != nil {
			return err
		}
		acted = acted[:0]
		for _, m := range page {
			path := fmt.Sprintf("streams/%s/replies?erase=true&key=%s", m.Stream, m.Ref)
			if m.Attachment != nil {
				path = fmt.Sprintf("streams/%s/files?erase=true&key=%s&name=%s", m.Stream, m.Ref, m.Attachment.Name)
				if m.Body, err = c.insist(http.MethodGet, "messages/"+m.Ref+"/attachment", nil); err != nil {
					return err
				}
			}
			if _, err := c.insist(http.MethodPost, path, m.Body); err != nil {
				return err
			}
			acted = append(acted, m.Ref)
		}
	}
}

// insist repeats a request until the inbox gives a definite answer.
func (c serviceCommand) insist(method, path string, body []byte) ([]byte, error) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		request, err := http.NewRequest(method, "http://"+c.API+"/v1/"+path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(c.Token)))
		request.Header.Set("Lanternpost-Horizon", horizon)
		response, err := web.Do(request)
		if err != nil {
			continue
		}
		answer, err := io.ReadAll(response.Body)
		response.Body.Close()
		horizon = cmp.Or(response.Header.Get("Lanternpost-Horizon"), horizon)
		if err != nil || response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusConflict && bytes.Contains(answer, []byte(`"outdated"`)) {
			continue
		}
		if response.StatusCode/100 != 2 {
			return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, answer)
		}
		return answer, nil
	}
}
