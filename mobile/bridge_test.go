package mobile_test

import (
	"strings"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
	"lanternpost/mobile"
)

func TestAPhoneKeepsToItsBridges(t *testing.T) {
	t.Parallel()
	config := &mobile.Config{NetworkFile: lanterntest.New(t).NetworkFile, MemoryOnly: true, Proxy: "direct", Bridges: "# none yet\n"}
	if _, err := mobile.Start(config); err == nil {
		t.Fatal("a list without a bridge was taken")
	}
	config.Bridges += "obfs4 192.0.2.7:443 cert=a\r\n"
	config.Transports = "obfs4=socks5://" + testkit.UnusedAddress() + "\n"
	client := testkit.Must(mobile.Start(config))
	defer client.Close()
	testkit.Eventually(t, "the bridge's failure", func() bool { return strings.Contains(client.Status().Problem, "obfs4 gave no connection") })
}
