package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestTheAlertRulesNameMetricsThatTheDaemonsServe(t *testing.T) {
	t.Parallel()
	n, api := newsroom{t, shortDir(t), "network.toml"}, testkit.ServerAddress()
	read := func(path ...string) string {
		return strings.TrimSpace(string(testkit.Must(os.ReadFile(filepath.Join(path...)))))
	}
	authority := n.foundAuthority()
	n.run("@", "inbox", "init", "--address", testkit.ServerAddress(), "--api", api)
	relay := newsroom{t, shortDir(t), filepath.Join(n.dir, n.network)}
	relay.run("Wrote", "relay", "init", "--network", relay.network, "--bandwidth", "20Mbit/s", "--listen", testkit.ServerAddress())
	startUnit(n, "authority")
	startUnit(n, "inbox")
	startUnit(relay, "relay")
	peer, peerAPI := &operator{newsroom: newsroom{t, t.TempDir(), relay.network}}, testkit.ServerAddress()
	f := newFleet(peer)
	peer.run("@", "inbox", "init", "--address", testkit.ServerAddress(), "--api", peerAPI, "--peers", strings.Join(f.peers, ","))
	peer.shell("cp " + n.dir + "/tips/api.token tips")
	f.start(0)
	peer.awaitListener(peerAPI)

	rules := read("../../packaging/alerts.yml")
	for role, address := range map[string]string{"authority": authority, "inbox": api, "inbox_shard": peerAPI, "relay": read(relay.dir, "state", "metrics.address")} {
		request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/metrics", nil))
		request.Header.Set("Authorization", "Bearer "+read(n.dir, "tips", "api.token"))
		response, err := http.DefaultClient.Do(request)
		n.check(err)
		served := string(testkit.Must(io.ReadAll(response.Body)))
		response.Body.Close()
		named := regexp.MustCompile(`lanternpost_` + role + `_\w+`)
		if !named.MatchString(rules) {
			t.Errorf("no rule watches the %s", role)
		}
		rules = named.ReplaceAllStringFunc(rules, func(name string) string {
			if strings.Contains(served, "# TYPE "+name+" ") {
				return ""
			}
			return name
		})
	}
	if unserved := regexp.MustCompile(`lanternpost_\w+`).FindAllString(rules, -1); unserved != nil {
		t.Errorf("no daemon serves %q", unserved)
	}
}
