package authority

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/testkit"
)

func (n *testNetwork) problem(want string) {
	n.t.Helper()
	var got string
	defer func() { n.t.Logf("the problem was %q", got) }()
	testkit.Eventually(n.t, fmt.Sprintf("the problem to be %q", want), func() bool {
		got = text(n.charter.CallRoll(testkit.Context(n.t)).Problem())
		return strings.Contains(got, want) && (got == "") == (want == "")
	})
}

func (n *testNetwork) reports(m *testMember, figures ...string) {
	n.t.Helper()
	testkit.Eventually(n.t, "the metrics "+strings.Join(figures, ", "), func() bool {
		page, _ := get(n.t, m.seat.Address, "/metrics")
		return !slices.ContainsFunc(figures, func(figure string) bool { return !strings.Contains(string(page), "lanternpost_authority_"+figure+"\n") })
	})
}

func TestStatusAndMetricsShowOnlyAWorkingNetworkAsWorking(t *testing.T) {
	n := newNetwork(t, 4)
	n.start(n.members...)
	if err := n.charter.CallRoll(testkit.Context(t)).Problem(); err == nil {
		t.Error("a network without a consensus has no problem")
	}
	n.found()
	n.problem("")
	n.reports(n.members[0], "voting 1", "spare_authorities 1", `relays{state="listed"} 12`, "clients_have_path 1", "members_signed_twice 0")
	testkit.Eventually(t, "the exits' weight in bytes", func() bool {
		page, _ := get(t, n.members[0].seat.Address, "/metrics")
		kbit := float64(n.tracker.Current().Pools().Exits.Total())
		return strings.Contains(string(page), fmt.Sprintf("weight_bytes_per_second{position=\"exit\"} %v\n", kbit*125))
	})

	n.members[3].stop()
	n.reports(n.members[0], "spare_authorities 0", `member_voting{member="`+n.members[3].seat.Identity.ID().String()+`"} 0`)
	n.problem("")

	// All that are left answer and vote, but cannot reach one another's peer ports.
	for _, from := range n.members {
		for _, to := range n.members {
			n.detours.Store(from.seat.Address+" "+to.seat.PeerAddress, n.members[3].seat.PeerAddress)
		}
	}
	n.members[2].stop()
	n.problem("too few")
	n.says(n.members[0], n.members[3].seat.Address+": no answer")
	n.start(n.members[2])
	n.problem("late")
	n.reports(n.members[0], "stalled 1")
}

func TestARelayOfAnEarlierReleaseIsToldToUpgrade(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(n.members...)
	r := n.relays[0]
	signed := r.descriptor.Sign(r.identity)
	const featureBytes = 4
	old := append([]byte{1}, signed[1:len(signed)-ed25519.SignatureSize-featureBytes]...)
	old = append(old, r.identity.Sign("lanternpost descriptor 1", old)...)
	_, err := fetch.Do(testkit.Context(t), fetch.NewClient(nil), http.MethodPost, n.members[0].seat.Address, "/v1/descriptor", old, 1024)
	if err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("got %v", err)
	}
}

func TestAuthoritiesOfAnEarlierReleaseAreToldToUpgrade(t *testing.T) {
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, Status{CaughtUp: true, Epoch: 9}) }))
	defer old.Close()
	roll := Charter{Members: []Member{{Address: old.Listener.Addr().String()}}}.CallRoll(t.Context())
	if !strings.Contains(text(roll[0].Err), "upgrade") || len(roll.Absent()) != 1 || roll.Problem() == nil {
		t.Errorf("got %+v", roll)
	}
}

func TestAKeyThatSignedTwiceIsNamedAndOneAccuserIsNotEnough(t *testing.T) {
	members := []keys.ID{{0xa0}, {0xa1}, {0xa2}, {0xa3}}
	for _, c := range []struct {
		accusers []int
		report   string
		certain  bool
	}{
		{nil, "", false},
		{[]int{0}, "the key of a3000000 has signed contradicting votes, by the word of a0000000", false},
		{[]int{0, 2}, "the key of a3000000 has signed contradicting votes, by the word of a0000000, a2000000", true},
		{[]int{3}, "the key of a3000000 has signed contradicting votes, by the word of a3000000", true},
	} {
		var roll RollCall
		for _, id := range members {
			roll = append(roll, Answer{Member: Member{Key: id}, Status: Status{Key: id, CaughtUp: true, Members: members}})
		}
		for _, i := range c.accusers {
			roll[i].Status.SignedTwice = members[3:]
		}
		if reports, certain := roll.SignedTwice(); strings.Join(reports, "") != c.report || (certain != nil) != c.certain {
			t.Errorf("accused by %v: %q, %v", c.accusers, reports, certain)
		}
	}
}

func TestANetworkWhoseRelaysAreAllSilentDoesNotWork(t *testing.T) {
	members := []keys.ID{{0xa0}, {0xa1}, {0xa2}, {0xa3}}
	for silent, broken := range map[[4]int]bool{{}: false, {8}: false, {7, 7, 7, 7}: false, {8, 8}: true} {
		var roll RollCall
		for i, id := range members {
			status := Status{Key: id, CaughtUp: true, Members: members, Epoch: 9, Listed: 8, Overdue: silent[i]}
			roll = append(roll, Answer{Member: Member{Key: id}, Status: status})
		}
		if problem := roll.Problem(); (problem != nil) != broken {
			t.Errorf("with %v of 8 relays silent, the problem is %v", silent, problem)
		}
	}
}
