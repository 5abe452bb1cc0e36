package actor

import (
	"context"
	"net/http"
	"time"

	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
)

// Probe writes to every shard through one process, until ctx ends, by making and deleting a consumer.
// So the record shows when the shards served, even one whose sources were all at a machine that failed.
func (s *Service) Probe(ctx context.Context, address, consumer string, log journal.Log) {
	url := "http://" + address + "/v1/consumers/" + consumer
	write := func(method, query string) bool {
		var now struct {
			AsOf string `json:"as_of"`
		}
		status, body, err := call(ctx, http.MethodGet, url+"/now", s.caller(), nil)
		if err != nil || (answer{status: status, body: body}).decode(&now) != nil {
			return false
		}
		status, _, err = call(ctx, method, url+"?"+query+"as_of="+now.AsOf, s.caller(), nil)
		return err == nil && (status/100 == 2 || status == http.StatusNotFound) // a repeated deletion finds nothing
	}
	for done := 0; traffic.Sleep(ctx, time.Second/4); done++ {
		method, query, began := http.MethodPut, "skip=all&", time.Now()
		if done%2 == 1 {
			method, query = http.MethodDelete, ""
		}
		for !write(method, query) && traffic.Sleep(ctx, 50*time.Millisecond) {
		}
		if ctx.Err() == nil || done > 0 { // or else the machine may never have joined
			log.Add(journal.Event{Kind: journal.Probed, Began: began})
		}
	}
}
