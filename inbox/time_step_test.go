package inbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTheSettingTimeStep(t *testing.T) {
	t.Parallel()
	const refused = -1
	for settings, want := range map[string]time.Duration{
		`listen = ":1"`: 10 * time.Minute, `retention = "1h"`: 10 * time.Minute, `retention = "0h1m"`: 10 * time.Second,
		`time_step = "1d"`: 24 * time.Hour, "time_step = \"30m\"\nretention = \"1h\"": 30 * time.Minute,
		`time_step = "0s"`: refused, `time_step = "-1m"`: refused, `time_step = "1500ms"`: refused, `time_step = "25h"`: refused,
	} {
		path := filepath.Join(t.TempDir(), ConfigFile)
		check(os.WriteFile(path, []byte(settings), 0o600))
		c, err := LoadConfig(path)
		if want == refused && (err == nil || !strings.Contains(err.Error(), "time_step")) || want != refused && (err != nil || c.limits().TimeStep != want) {
			t.Errorf("%s gave %v, %v", settings, c.limits().TimeStep, err)
		}
	}
}
