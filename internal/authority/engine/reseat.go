package engine

import (
	"bytes"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

// reseat numbers the votes in a log's records by their authors' places among the validators. Founders can change before the
// first block, and nobody may sign a vote anew, so those who stay need the votes that they have cast. The number is not signed.
func reseat(records []byte, validators *types.ValidatorSet) ([]byte, error) {
	var reseated bytes.Buffer
	rest := bytes.NewReader(records)
	for decoder := cmtconsensus.NewWALDecoder(rest); rest.Len() > 0; {
		record, err := decoder.Decode()
		if err != nil {
			return nil, err
		}
		message, err := cmtconsensus.WALToProto(record.Msg)
		if err != nil {
			return nil, err
		}
		if info := message.GetMsgInfo(); info != nil && info.Msg.GetVote() != nil {
			vote := info.Msg.GetVote().Vote
			if vote.ValidatorIndex, _ = validators.GetByAddress(vote.ValidatorAddress); vote.ValidatorIndex < 0 {
				continue
			}
		}
		if record.Msg, err = cmtconsensus.WALFromProto(message); err == nil {
			err = encodeRecord(&reseated, record.Msg)
		}
		if err != nil {
			return nil, err
		}
	}
	return reseated.Bytes(), nil
}
