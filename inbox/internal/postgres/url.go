package postgres

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const connectTimeout = 5 * time.Second

// sessionSettings hold for every connection, whatever the server's or the role's are.
var sessionSettings = map[string]string{
	"default_transaction_read_only": "on", "application_name": "lanternpost import",
	// A standby refuses to be asked at the level serializable, and the statements have backslashes.
	"default_transaction_isolation": "read committed", "standard_conforming_strings": "on",
	// Every page finds its rows by the index, even in a table without statistics.
	"enable_seqscan": "off", "enable_bitmapscan": "off", "jit": "off",
}

var namesSSLMode = regexp.MustCompile(`(^|[?&\s])sslmode\s*=\s*'?(disable|allow|prefer|require|verify)`)

// parseURL returns a configuration for each host of a URL, and the application_name that the inbox's own sessions have.
func parseURL(url string) (hosts []*pgx.ConnConfig, application string, _ error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, "", err
	}
	application = config.RuntimeParams["application_name"]
	maps.DeleteFunc(config.RuntimeParams, func(name, _ string) bool { return name == "standby" || strings.HasPrefix(name, "pool_") })
	maps.Copy(config.RuntimeParams, sessionSettings)
	config.ValidateConnect, config.ConnectTimeout = nil, cmp.Or(config.ConnectTimeout, connectTimeout)
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement
	ways := waysOf(config)
	for i, way := range ways {
		if i == 0 || nameOf(way) != nameOf(ways[i-1]) {
			host := config.Copy()
			keepHost(host, nameOf(way), !namesSSLMode.MatchString(url) && os.Getenv("PGSSLMODE") == "")
			config.Password = cmp.Or(config.Password, passwordAt(url, way)) // pgx looks up only the first host, and all have the same roles
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		host.Password = config.Password
	}
	return hosts, application, nil
}

// keepHost leaves a configuration only one of its hosts. With verify, one on another machine gets the sslmode
// verify-full, since the default accepts any certificate or none.
func keepHost(config *pgx.ConnConfig, name string, verify bool) {
	var own []*pgconn.FallbackConfig
	for _, way := range waysOf(config) {
		if nameOf(way) == name {
			own = append(own, way)
		}
	}
	if secure := own[0].TLSConfig; verify && secure != nil && !isLocal(own[0].Host) {
		secure.ServerName, secure.InsecureSkipVerify, secure.VerifyPeerCertificate, own = own[0].Host, false, nil, own[:1]
	}
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = own[0].Host, own[0].Port, own[0].TLSConfig, own[1:]
}

// waysOf lists each host, once for each kind of connection that its sslmode allows.
func waysOf(config *pgx.ConnConfig) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func nameOf(way *pgconn.FallbackConfig) string {
	return net.JoinHostPort(way.Host, strconv.Itoa(int(way.Port)))
}

// passwordAt returns what the password file has for one of a URL's hosts, if anything.
func passwordAt(url string, way *pgconn.FallbackConfig) string {
	override := " host='%s' port=%d"
	if strings.HasPrefix(url, "postgres") {
		if override = "?host=%s&port=%d"; strings.Contains(url, "?") {
			override = "&host=%s&port=%d"
		}
	}
	config, err := pgconn.ParseConfig(url + fmt.Sprintf(override, way.Host, way.Port))
	if err != nil {
		return ""
	}
	return config.Password
}

func isLocal(host string) bool {
	address, _ := netip.ParseAddr(host)
	return strings.HasPrefix(host, "/") || host == "localhost" || address.IsLoopback()
}
