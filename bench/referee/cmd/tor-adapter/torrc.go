package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lanternpost/lab/scenario"
)

// liveParams are the public network's consensus parameters for exit circuits.
const liveParams = `CircuitPriorityHalflifeMsec=30000 ExtendByEd25519ID=1 KISTSchedRunInterval=3
	UseOptimisticData=1 cbttestfreq=10 cc_alg=2 cc_cwnd_full_gap=4 cc_cwnd_full_minpct=25
	cc_cwnd_inc=1 cc_cwnd_inc_rate=31 cc_cwnd_min=124 cc_sscap_exit=600 cc_vegas_alpha_exit=186
	cc_vegas_delta_exit=310 cfx_low_exit_threshold=5000 circ_max_cell_queue_size=1250
	circ_max_cell_queue_size_out=1000 sendme_accept_min_version=1`

// sharedClientParams lift limits meant for one user, as one tor here serves many.
// Conflux sets are only built ahead of need, so the pool must outrun the opens.
const sharedClientParams = `cfx_max_linked_set=255 cfx_max_prebuilt_set=32 dos_num_circ_max_outq=0`

// votingInterval is long enough for one consensus to last a whole run.
const votingInterval = 1800

type torrc struct{ strings.Builder }

func (t *torrc) set(format string, args ...any) { fmt.Fprintf(t, format+"\n", args...) }

func (n *network) torrc(d *node, consensusAt int64) string {
	var t torrc
	t.set("TestingTorNetwork 1")
	for _, a := range n.ofKind(scenario.Authority) {
		t.set("DirAuthority %s orport=%d no-v2 v3ident=%s %s:%d %s", a.nickname, orPort, a.v3Identity, a.Address, dirPort, a.fingerprint)
	}
	t.set("DataDirectory %s", d.dir)
	t.set("Log notice stdout")
	t.set("EnforceDistinctSubnets 1")
	t.set("FetchDirInfoEarly 1")
	t.set("PathsNeededToBuildCircuits 0.95")
	t.set("TestingEnableConnBwEvent 0")
	t.set("TestingEnableCellStatsEvent 0")
	switch d.Kind {
	case scenario.Client:
		n.configureClient(&t, d)
	case scenario.Relay:
		n.configureServer(&t, d)
	case scenario.Authority:
		n.configureServer(&t, d)
		n.configureAuthority(&t, consensusAt)
	}
	return t.String()
}

func (n *network) configureClient(t *torrc, d *node) {
	if n.shareCircuit {
		t.set("SocksPort 127.0.0.1:9050 IsolateSOCKSAuth")
	} else {
		t.set("SocksPort 127.0.0.1:9050 IsolateSOCKSAuth IsolateDestPort")
	}
	t.set("ControlSocket %s", d.path(controlSocket))
	t.set("UseEntryGuards 0")
	t.set("MaxClientCircuitsPending 1024")
	if n.conflux == "off" {
		t.set("ConfluxEnabled 0")
	} else {
		t.set("ConfluxClientUX %s", n.conflux)
	}
}

func (n *network) configureServer(t *torrc, d *node) {
	t.set("Nickname %s", d.nickname)
	t.set("ContactInfo none")
	t.set("Address %s", d.Address)
	t.set("ORPort %d IPv4Only", orPort)
	t.set("SocksPort 0")
	t.set("AssumeReachable 1")
	t.set("NumCPUs 2")
	t.set("__DisablePredictedCircuits 1")
	t.set("DoSCircuitCreationEnabled 0")
	t.set("DoSConnectionEnabled 0")
	t.set("DoSStreamCreationEnabled 0")
	t.set("ServerDNSResolvConfFile %s", d.path("resolv.conf"))
	t.set("ServerDNSDetectHijacking 0")
	if d.Kind == scenario.Relay && d.Exit {
		t.set("ExitRelay 1")
		t.set("ExitPolicy accept *:*")
	} else {
		t.set("ExitRelay 0")
	}
	if n.rateShare > 0 {
		const leastRate = 76800 // tor refuses to relay below this
		rate := max(int(n.rateShare*d.Mbit*1e6/8), leastRate)
		t.set("RelayBandwidthRate %d", rate)
		t.set("RelayBandwidthBurst %d", rate)
	}
}

func (n *network) configureAuthority(t *torrc, consensusAt int64) {
	t.set("AuthoritativeDirectory 1")
	t.set("V3AuthoritativeDirectory 1")
	t.set("DirPort %d", dirPort)
	t.set("V3BandwidthsFile %s", n.bandwidthFile())
	t.set("ConsensusParams %s", mergeParams(liveParams, sharedClientParams, n.params))

	t.set("V3AuthVotingInterval %d", votingInterval)
	t.set("TestingV3AuthInitialVotingInterval %d", votingInterval)
	t.set("TestingV3AuthVotingStartOffset %d", consensusAt%votingInterval)
	for _, delay := range []string{"V3AuthVoteDelay", "V3AuthDistDelay", "TestingV3AuthInitialVoteDelay", "TestingV3AuthInitialDistDelay"} {
		t.set("%s 3", delay)
	}

	// Every relay is Stable, and Fast unless its weight is 1.
	t.set("AuthDirVoteStableGuaranteeMinUptime 0")
	t.set("AuthDirVoteStableGuaranteeMTBF 0")
	t.set("AuthDirFastGuarantee 2 KB")
	t.set("TestingMinFastFlagThreshold 2 KB")
	var guards, exits []string
	for _, r := range n.ofKind(scenario.Relay) {
		if r.Entry {
			guards = append(guards, r.fingerprint)
		}
		if r.Exit {
			exits = append(exits, r.fingerprint)
		}
	}
	t.set("TestingDirAuthVoteGuard %s", strings.Join(guards, ","))
	t.set("TestingDirAuthVoteGuardIsStrict 1")
	t.set("TestingDirAuthVoteExit %s", strings.Join(exits, ","))
	t.set("TestingDirAuthVoteExitIsStrict 1")
}

// mergeParams joins lists of name=value pairs. A later value replaces an earlier one.
func mergeParams(lists ...string) string {
	pairs := map[string]string{}
	for _, pair := range strings.Fields(strings.Join(lists, " ")) {
		name, _, _ := strings.Cut(pair, "=")
		pairs[name] = pair
	}
	return strings.Join(slices.Sorted(maps.Values(pairs)), " ")
}
