package ledger

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/authority/weights"
)

// tagProofs is the addition to a vote that tells of the author's last drill. It has that drill's epoch,
// and then what the relay of each report proved, in the reports' order.
const tagProofs = 1

func (v *Vote) addProofs() {
	var epoch uint64
	var proofs []byte
	for _, report := range v.Reports {
		epoch, proofs = max(epoch, report.ProvedEpoch), binary.BigEndian.AppendUint32(proofs, report.ProvedKbit)
	}
	if epoch > 0 {
		v.Additions = v.Additions.With(tagProofs, string(binary.BigEndian.AppendUint64(nil, epoch))+string(proofs))
	}
}

// readProofs passes over an addition that does not fit the reports, since an earlier release takes such a vote too.
func (v *Vote) readProofs() {
	for tag, value := range v.Additions.All() {
		if tag == tagProofs && len(value) == 8+4*len(v.Reports) {
			fillProofs(v.Reports, cryptobyte.String(value))
		}
	}
}

func fillProofs(reports []weights.Report, s cryptobyte.String) {
	var epoch uint64
	s.ReadUint64(&epoch)
	for i := range reports {
		reports[i].ProvedEpoch = epoch
		s.ReadUint32(&reports[i].ProvedKbit)
	}
}
