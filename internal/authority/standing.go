package authority

import (
	"net/http"
	"slices"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
)

func (a *authority) serveStanding(w http.ResponseWriter, r *http.Request) {
	id, err := keys.ParseID(r.PathValue("key"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(w, a.standing(id))
}

func (a *authority) standing(id keys.ID) directory.Standing {
	state := a.agreed.value()
	agreed := state.Weights.Explain(id)
	standing := directory.Standing{
		Answered: 1, Epoch: state.Weights.Epoch, Listed: agreed.Listed, Side: agreed.Side,
		MeasuredKbit: agreed.MeasuredKbit, CapacityKbit: agreed.CapacityKbit, Weight: agreed.Weight, FullWeight: agreed.FullWeight,
		HeldBy: agreed.HeldBy, EpochsToFull: agreed.EpochsToFull, MiddleOnly: agreed.MiddleOnly, EndOnly: agreed.EndOnly,
	}
	if doc := state.Latest(); doc != nil && agreed.Listed && doc.Lookup(id) != nil {
		standing.Address = doc.Lookup(id).Addr
	}
	if doc := state.Latest(); doc != nil && agreed.Listed && agreed.EpochsToFull > 0 {
		standing.FullAt = doc.Start.Add(time.Duration(agreed.EpochsToFull) * doc.Length)
	}
	held, known := a.registry.lookup(id)
	reading := a.surveyor.reading(id)
	standing.Known, standing.Reachable = count(known), count(held.answered && held.failingSince.IsZero())
	standing.Measured = count(reading > 0)
	if standing.Reachable > 0 && !held.Leaving { // a relay that is down, or going down, has no port to open
		for _, port := range held.closedPorts {
			standing.Faults = append(standing.Faults, port.advice())
		}
	}
	switch {
	case agreed.Listed && a.registry.onlyByDetour(id, time.Now()):
		standing.HeldBy = "its firewall or the authorities' routes: they reach " + held.Addr.String() + " only through other relays, and cannot measure it"
		standing.EpochsToFull, standing.FullAt = 0, time.Time{}
	case agreed.Listed && !held.failingSince.IsZero():
		standing.HeldBy = "its silence at " + held.Addr.String() + "; if that lasts, it will be left out"
		standing.EpochsToFull, standing.FullAt = 0, time.Time{}
	case agreed.Listed && known && agreed.HeldBy == "" && weights.FillsClaim(agreed.CapacityKbit, held.Bandwidth):
		standing.HeldBy = weights.HeldByClaim
	case agreed.Listed:
	case !known && agreed.Known:
		standing.HeldBy = "the authorities no longer hear from it"
	case !known:
		standing.HeldBy = "the authorities have no descriptor from it"
	case held.Leaving:
		standing.HeldBy = "its descriptor says that it is leaving"
	case !held.answered && held.failingSince.IsZero():
		standing.HeldBy = "it has not been tried yet"
	case !held.reachable || !held.failingSince.IsZero():
		standing.HeldBy = "the authorities cannot reach it over UDP at " + held.Addr.String()
	case reading == 0 && a.surveyor.unwitnessed() != "":
		standing.HeldBy = "the network has not been founded, because its authorities are waiting for witnesses"
	case reading == 0:
		standing.HeldBy = "it has not been measured yet"
	case min(reading, weights.Kbit(held.Bandwidth)) < weights.LeastCapacityKbit:
		standing.HeldBy = "its capacity is under " + config.Rate(weights.LeastCapacityKbit*1000).String()
	default:
		standing.HeldBy = "it has to wait for the next consensus"
	}
	return standing
}

// silent returns the relays of the consensus in force that failed their last handshake.
func (a *authority) silent() (silent []keys.ID) {
	doc := a.tracker.Current()
	for _, relay := range a.registry.sightings(func(held *registered) bool { return !held.failingSince.IsZero() }) {
		if doc != nil && doc.Lookup(relay.ID) != nil {
			silent = append(silent, relay.ID)
		}
	}
	return silent
}

// unlisted returns the first relays that match text, and that the consensus in force leaves out.
func (a *authority) unlisted(text string) []directory.Sighting {
	doc, all := a.tracker.Current(), a.registry.sightings(func(*registered) bool { return true })
	return directory.FirstSightings(slices.DeleteFunc(all, func(relay directory.Sighting) bool {
		return doc != nil && doc.Lookup(relay.ID) != nil || !relay.Matches(text)
	}))
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
