package replay

import (
	"math/rand/v2"
	"time"

	"lanternpost"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/directory"
	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario"
)

const epochsADay = 24

// past is when things happened to a relay, in epochs ago, and how its capacity has drifted.
type past struct {
	joined, left, rekeyed int
	drift                 float64
}

// publishPast publishes the epochs up to now, in which capacities drift, keys change daily, and relays come and go.
// It returns the one that the phones hold.
func (c *council) publishPast(p Phones) (held directory.Signed) {
	const before = 3 // so that the weights have left their founding values
	w, random := c.world, rand.New(rand.NewPCG(c.world.config.Seed, 78))
	relays := w.scenario.OfKind(scenario.Relay)
	pasts := make([]past, len(relays))
	for i := range pasts {
		event := func() int { return int(random.ExpFloat64() * epochsADay / max(p.Churn, 1e-9)) }
		pasts[i] = past{joined: event(), left: event(), rekeyed: random.IntN(epochsADay), drift: 1}
	}
	for _, fast := range relays[:len(relays)/10] {
		c.params.Witnesses = append(c.params.Witnesses, w.hosts[fast].identity.ID())
	}
	now := time.Now().Truncate(time.Second).Add(-5 * time.Minute)
	for ago := p.Slept + before; ago >= 0; ago-- {
		in := weights.Input{Start: now.Add(-time.Duration(ago) * time.Hour)}
		var reports []weights.Report
		for i, index := range relays {
			r, was := w.hosts[index].candidate(), &pasts[i]
			if was.left < p.Slept+before && ago <= was.left || ago > was.joined {
				continue
			}
			if ago > was.rekeyed {
				r.OnionKey[0] += byte(1 + (ago-was.rekeyed-1)/epochsADay)
				_, _ = rand.NewChaCha8(r.OnionKey).Read(r.OnionKey[:])
			}
			was.drift = 1 + (was.drift-1)*0.99 + random.NormFloat64()*0.002
			kbit := weights.Kbit(int64(float64(r.Bandwidth) * 0.93 * was.drift))
			in.Candidates = append(in.Candidates, r)
			reports = append(reports, weights.Report{ID: r.ID, CapacityKbit: kbit, ProvedKbit: kbit, ProvedEpoch: c.state.Epoch})
		}
		for _, a := range c.authorities {
			in.Votes = append(in.Votes, weights.Vote{Authority: a.ID, Reports: reports})
		}
		doc, state, err := weights.Next(c.params, c.state, c.newest, in)
		if err != nil {
			w.t.Fatal(err)
		}
		SwitchOnFeatures(doc)
		c.list(doc) // a difference repeats the prekeys, whether or not they have changed
		c.newest, c.state = doc, state
		signed := c.sign(doc)
		if testkit.Must(0, c.tracker.Offer(signed)); ago == p.Slept {
			held = signed
		}
	}
	for _, r := range directory.StartingEntries(c.newest, random) {
		c.entries = append(c.entries, lanternpost.Entry{Key: r.ID.String(), Address: r.Addr.String()})
	}
	return held
}
