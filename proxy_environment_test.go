package lanternpost

import (
	"strings"
	"testing"
)

func TestTheEnvironmentsProxyIsObeyed(t *testing.T) {
	const entry, local = "192.0.2.1:443", "127.0.0.1:443"
	for _, test := range []struct {
		setting, environment, address string
		covered                       bool
		problem                       string
	}{
		{"", "", entry, false, ""},
		{"", "HTTPS_PROXY=http://gate.test:3128", entry, true, ""},
		{"", "https_proxy=gate.test", "[2001:db8::1]:443", true, ""},
		{"", "all_proxy=SOCKS5H://[::1]", entry, true, ""},
		{"", "http_proxy=gate.test:80", "authority.test:9030", true, ""},
		{"", "HTTPS_PROXY=gate.test", local, false, ""},
		{"", "HTTPS_PROXY=gate.test no_proxy=.test,192.0.2.0/24", entry, false, ""},
		{"", "HTTPS_PROXY=http://[fe80::1%25eth0]:3128", entry, true, ""},
		{"", "HTTPS_PROXY=http://u:x@hidden/9@gate.test", entry, false, "percent-encode"},
		{"direct", "HTTPS_PROXY=gate.test", entry, false, ""},
		{" socks5://gate.test\r\n", "NO_PROXY=*", local, true, ""},
		{"", "ALL_PROXY=socks4://u:hidden@gate.test", entry, false, `the scheme "socks4"`},
		{"http://u:hidden@gate.test:port", "", entry, false, "is not a URL"},
	} {
		variables := map[string]string{}
		for item := range strings.FieldsSeq(test.environment) {
			name, value, _ := strings.Cut(item, "=")
			variables[name] = value
		}
		var p proxy
		switch err := p.configure(Config{Proxy: test.setting}, func(name string) string { return variables[name] }); {
		case err != nil && (test.problem == "" || !strings.Contains(err.Error(), test.problem) || strings.Contains(err.Error(), "hidden")),
			err == nil && (test.problem != "" || p.covers(test.address) != test.covered):
			t.Errorf("%+v: %v", test, err)
		}
	}
}
