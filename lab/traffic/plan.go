package traffic

import "lanternpost/lab/scenario"

// A user's first stream goes to firstSinkPort, the next to the port after, and so
// on, so that a system can tell them apart without reading them.
const (
	firstSinkPort = 7000
	sinkPorts     = 8
)

// SinkPorts lists the ports that a destination must listen on.
func SinkPorts() []uint16 {
	ports := make([]uint16, sinkPorts)
	for i := range ports {
		ports[i] = firstSinkPort + uint16(i)
	}
	return ports
}

// message is a send, with its index in the scenario.
type message struct {
	scenario.Send
	index int
}

// messagesByStream lists each stream's messages by seq, the hello first.
func messagesByStream(s *scenario.Scenario) [][]message {
	all := make([][]message, len(s.Streams))
	for i := range all {
		all[i] = []message{helloSeq: {}}
	}
	for i, send := range s.Sends {
		all[send.Stream] = append(all[send.Stream], message{send, i})
	}
	return all
}
