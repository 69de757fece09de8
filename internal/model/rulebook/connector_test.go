package rulebook

import "testing"

func TestALogOfAnyIDOrdersOnlyItsTopicsRecords(t *testing.T) {
	c := Connector{Log: "orders." + AnyID + "/", Ordered: true}
	for source, want := range map[string]bool{
		"orders.0123abcd/0#7": true, "others.0123abcd/0#7": false, "orders.consumer/1": false,
		"orders-consumer": false, "orders-worker-1/a": false, "orders": false, "": false,
	} {
		if c.Orders(source) != want {
			t.Errorf("Orders(%q) is %t", source, !want)
		}
	}
}
