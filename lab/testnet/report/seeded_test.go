package report

import _ "lanternpost/internal/testkit/seeded"
