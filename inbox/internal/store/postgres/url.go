package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// poolSize keeps a process within 16 connections, with its lanes', its listener's, a renewal's and a search's.
const poolSize = 4

var namesSSLMode = regexp.MustCompile(`(^|[?&\s])sslmode\s*=\s*'?(disable|allow|prefer|require|verify)`)

// parseURL reads a database's URL. alone is its parameter standby=none.
func parseURL(url string) (_ *pgxpool.Config, alone bool, _ error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, false, err
	}
	standby, given := config.ConnConfig.RuntimeParams["standby"]
	delete(config.ConnConfig.RuntimeParams, "standby")
	if given && standby != "none" {
		return nil, false, errors.New("the only value of standby in the PostgreSQL URL is none")
	}
	if !strings.Contains(url, "pool_max_conns") {
		config.MaxConns = poolSize
	}
	if !namesSSLMode.MatchString(url) && os.Getenv("PGSSLMODE") == "" {
		verifyTLS(&config.ConnConfig.Config)
	}
	for _, way := range config.ConnConfig.Fallbacks { // pgx looks up only the first host, and all have the same roles
		if config.ConnConfig.Password == "" {
			config.ConnConfig.Password = passwordAt(url, way)
		}
	}
	return config, given, nil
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

// Location says which table the URL names, without its password. The role and the options can choose the schema.
func (d *DB) Location() string {
	var hosts []string
	for _, host := range waysOf(&d.finder.config.Config) {
		hosts = append(hosts, fmt.Sprintf("%s:%d", host.Host, host.Port))
	}
	slices.Sort(hosts)
	c := d.finder.config
	location := fmt.Sprintf("%s@%s/%s", c.User, strings.Join(slices.Compact(hosts), ","), cmp.Or(c.Database, c.User))
	for _, name := range []string{"search_path", "options"} {
		if value := c.RuntimeParams[name]; value != "" {
			location += fmt.Sprintf(" %s=%q", name, value)
		}
	}
	return location
}

// verifyTLS gives every host on another machine the sslmode verify-full. The default,
// prefer, accepts any certificate or none.
func verifyTLS(config *pgconn.Config) {
	var hosts []*pgconn.FallbackConfig
	for _, host := range waysOf(config) {
		if isLocal(host.Host) {
			hosts = append(hosts, host)
		} else if secure := host.TLSConfig; secure != nil {
			secure.ServerName, secure.InsecureSkipVerify, secure.VerifyPeerCertificate = host.Host, false, nil
			hosts = append(hosts, host)
		}
	}
	if len(hosts) > 0 { // none only if a service file has turned TLS off
		keepWays(config, hosts...)
	}
}

// keepWays leaves a configuration only these ways, which may be those of another copy of it. It keeps
// its own TLSConfig for each, since pgx finds the client's certificate by that pointer.
func keepWays(config *pgconn.Config, wanted ...*pgconn.FallbackConfig) {
	own := slices.DeleteFunc(waysOf(config), func(way *pgconn.FallbackConfig) bool {
		return !slices.ContainsFunc(wanted, func(w *pgconn.FallbackConfig) bool {
			return w.Host == way.Host && w.Port == way.Port && (w.TLSConfig == nil) == (way.TLSConfig == nil)
		})
	})
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = own[0].Host, own[0].Port, own[0].TLSConfig, own[1:]
}

// waysOf lists each host, once for each kind of connection that its sslmode allows.
func waysOf(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func isLocal(host string) bool {
	address, _ := netip.ParseAddr(host)
	return strings.HasPrefix(host, "/") || host == "localhost" || address.IsLoopback()
}
