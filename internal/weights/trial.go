package weights

import "os"

// trial picks a rule to compare: "no-rest", "no-grace" or "no-ration".
var trial = os.Getenv("LANTERNPOST_REST_TRIAL")
