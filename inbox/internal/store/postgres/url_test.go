package postgres

import (
	"testing"

	"lanternpost/internal/testkit"
)

func TestTLSIsVerifiedUnlessTheURLSaysOtherwise(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for url, want := range map[string]bool{
		"postgres://inbox@db1.example.org,db2.example.org/tips": true,
		"host=192.0.2.1 dbname=tips standby=none":               true,
		"postgres://inbox@db1.example.org/tips?sslmode=disable": false,
		"postgres://inbox@db1.example.org/tips?sslmode=":        true,
		"postgres://inbox:sslmode@db1.example.org/tips":         true,
		"host=db1.example.org sslmode = 'require'":              false,
		"postgres://inbox@127.0.0.1/tips":                       false,
		"postgres:///tips?host=/run/postgresql":                 false,
	} {
		config, _, err := parseURL(url)
		if err != nil {
			t.Fatal(err)
		}
		first := config.ConnConfig
		verified := first.TLSConfig != nil && !first.TLSConfig.InsecureSkipVerify && first.TLSConfig.ServerName == first.Host
		for _, next := range first.Fallbacks {
			verified = verified && next.TLSConfig != nil && !next.TLSConfig.InsecureSkipVerify && next.TLSConfig.ServerName == next.Host
		}
		if verified != want {
			t.Errorf("%s: verified is %v", url, verified)
		}
	}
	if _, _, err := parseURL("postgres:///tips?standby=off"); err == nil {
		t.Error("a misspelt standby=none was accepted")
	}
}

func TestAProcessKeepsToSixteenConnectionsWhateverItsCores(t *testing.T) {
	const others = 3 // to listen, to renew the key and to search
	config, _, err := parseURL("postgres:///tips")
	if err != nil || int(config.MaxConns)+len(new(DB).writers)+others > 16 {
		t.Errorf("the pool may take %d connections: %v", config.MaxConns, err)
	}
}

func TestURLsThatCanNameOtherSchemasAreOtherPlaces(t *testing.T) {
	places := map[string]string{}
	for _, url := range []string{"postgres://a@db/tips", "postgres://b@db/tips", "postgres://a@db/tips?search_path=b", "postgres://a@db/tips?options=-csearch_path%3Db"} {
		db := testkit.Must(New(url, [32]byte{}))
		defer db.Close()
		if other, taken := places[db.Location()]; taken {
			t.Errorf("%s is taken for %s", url, other)
		}
		places[db.Location()] = url
	}
}
