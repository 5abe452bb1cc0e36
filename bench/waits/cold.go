package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/figures"
	"lanternpost/lab/replay"
	"lanternpost/lab/scenario/generate"
)

type cold struct {
	Seed          uint64 `default:"1"`
	Relays        int    `default:"6000"`
	Inboxes       int    `default:"28" help:"Inbox processes."`
	replay.Phones `embed:""`
}

func (c cold) Run() error {
	s, err := generate.Network(generate.Params{
		Seed: c.Seed, Relays: c.Relays, MedianMbit: 20, Load: 1, Duration: time.Second, Clients: 10, Destinations: c.Inboxes, Authorities: 7,
	})
	if err != nil {
		return err
	}
	exact.Main(func(t *testing.T) {
		visits, relayBytes := replay.PlayPhones(t, replay.Config{Scenario: s, Seed: c.Seed}, c.Phones)
		show := func(name string, of func(replay.Visit) float64) {
			var values []float64
			for _, v := range visits {
				values = append(values, of(v))
			}
			slices.Sort(values)
			fmt.Printf("%s %.0f/%.0f/%.0f; ", name, figures.Quantile(values, 0.5), figures.Quantile(values, 0.9), figures.Quantile(values, 0.99))
		}
		ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
		fmt.Print("p50/p90/p99: ")
		show("ms to the receipt", func(v replay.Visit) float64 { return ms(v.First) })
		show("to the consensus", func(v replay.Visit) float64 { return ms(v.Directory) })
		show("floor", func(v replay.Visit) float64 { return ms(v.Distance + v.ToEntry*time.Duration(1+min(c.Slept, 1))) })
		show("kB down", func(v replay.Visit) float64 { return float64(v.Down) / 1000 })
		fmt.Printf("relays sent %.0f kB for each\n", float64(relayBytes)/1000)
	})
	return nil
}
