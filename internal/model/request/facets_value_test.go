package request

import (
	"testing"

	"rove.example/rove/internal/model/verdict"
)

func TestARecordedNumberIsFoundByItsValue(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{`19.9`, "19.90"}: true, {`100`, "1e2"}: true, {`-0.5`, "-0.50"}: true, {`true`, "true"}: true,
		{`"19.9"`, "19.90"}: false, {`19.9`, "19.90x"}: false, {`0.5`, "-0.5"}: false, {`0`, ""}: false, {`99999999999999.99`, "99999999999999.98"}: false,
	} {
		if hasMembers(`{"n":`+pair[0]+`}`, verdict.LabelsOf(map[string]string{"n": pair[1]})) != want {
			t.Errorf("that %s finds %s is not %v", pair[1], pair[0], want)
		}
	}
}
