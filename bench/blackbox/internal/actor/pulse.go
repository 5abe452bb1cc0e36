package actor

import (
	"context"
	"net"
	"net/netip"
	"time"

	"lanternpost/lab/journal"
)

const (
	pulseEvery  = 100 * time.Millisecond
	silentAfter = time.Second
)

// AnswerPulses returns every one-byte datagram to its sender, until conn is closed.
func AnswerPulses(conn *net.UDPConn) {
	for pulse := make([]byte, 1); ; {
		n, from, err := conn.ReadFromUDPAddrPort(pulse)
		if err != nil {
			return
		}
		_, _ = conn.WriteToUDPAddrPort(pulse[:n], from) // a lost answer is a missed pulse
	}
}

// TakePulse records, for each of a machine's hosts, when the machine stops answering and when
// it is back. So the record has the partitions and power cuts that really took place.
func TakePulse(ctx context.Context, machine netip.AddrPort, hosts []journal.Log) error {
	conn, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	note := func(kind journal.Kind, at time.Time) {
		for _, log := range hosts {
			log.Add(journal.Event{Time: at, Kind: kind, Text: journal.Unreachable})
		}
	}
	for heard, silent, pulse := time.Now(), false, make([]byte, 1); ctx.Err() == nil; {
		_, _ = conn.WriteToUDPAddrPort(pulse, machine) // a failure is a missed pulse
		_ = conn.SetReadDeadline(time.Now().Add(pulseEvery))
		for _, err := conn.Read(pulse); err == nil; _, err = conn.Read(pulse) {
			heard = time.Now()
			if silent {
				note(journal.Mended, heard)
			}
			silent = false
		}
		if !silent && time.Since(heard) > silentAfter {
			note(journal.Struck, heard)
			silent = true
		}
	}
	return nil
}
