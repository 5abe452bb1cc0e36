package mobile_test

import (
	"testing"

	"lanternpost"
	"lanternpost/mobile"
)

func TestDoubtAboutFilesCastsNoneOnMessages(t *testing.T) {
	if loss := mobile.LossOf(&lanternpost.Loss{GoneFiles: lanternpost.Gone{Others: 2}}); loss.EarlierMessages || !loss.EarlierFiles {
		t.Errorf("%+v", loss)
	}
}
