//go:build linux

package main

import (
	"testing"

	"lanternpost/bench/internal/relayproc"
	"lanternpost/internal/testkit"
)

func TestMain(m *testing.M) {
	relayproc.Serve()
	m.Run()
}

func TestEachPositionCarriesBothClassesUnchanged(t *testing.T) {
	for _, position := range []string{"entry", "middle", "exit"} {
		w := build(options{Position: position, Class: "mix", Transfers: 2 * neighbours, Chats: neighbours, Line: 1000})
		w.setRates([classes]float64{bulk: 5e6, chat: 500})
		var bytes, messages float64
		testkit.Eventually(t, "the load of one "+position, func() bool {
			got, _ := w.take()
			bytes, messages = bytes+got[bulk], messages+got[chat]
			return bytes > 3e6 && messages > 100
		})
		w.stop()
	}
}
