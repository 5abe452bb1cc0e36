package path

// Score weighs the draws that failed through an entry against those that worked. It
// is a cumulative sum (CUSUM), which rises once more than a fifth of the draws fail.
// An entry that fails fewer adds at most a quarter to any exit's share.
type Score int

const (
	// FirstScore is a new entry's, which has yet to earn trust.
	FirstScore Score = 12
	// ScoreLimit is the score at which an entry stands out.
	ScoreLimit Score = 40

	failureCost Score = 4 // and a draw that works takes off one
)

// StandsOut reports whether more draws have failed than broken exits would explain.
func (s Score) StandsOut() bool { return s >= ScoreLimit }

// Add changes the score, within bounds that keep an entry's past from outweighing its present.
func (s *Score) Add(change Score) { *s = min(max(*s+change, 0), 2*ScoreLimit) }
