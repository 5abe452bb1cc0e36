package link

import "testing"

// trainShare sends rounds of 100 packets, and returns the part of them that went in trains.
func trainShare(trainsArrive bool) float64 {
	const rounds, packets = 200, 100
	var o offload
	var node offloadRecord
	inTrains := 0
	for range rounds {
		var flight []bool
		for range packets {
			flight = append(flight, o.take(node))
		}
		whole := trainsArrive || !flight[1] // a train of one is no train
		for _, inTrain := range flight {
			if inTrain {
				inTrains++
			}
			if inTrain && !whole {
				o.lost(inTrain, &node)
			} else {
				o.delivered(inTrain, &node)
			}
		}
	}
	return float64(inTrains) / (rounds * packets)
}

func TestTrainsAreUsedOnlyWhereTheyArrive(t *testing.T) {
	if good, bad := trainShare(true), trainShare(false); good < 0.95 || bad > 0.005 || bad == 0 {
		t.Errorf("trains took %.4f of the packets where they arrive, and %.4f where none does", good, bad)
	}
}
