package kestrel

// Entity is the entity of every Kestrel event.
const Entity = "parcel"

// The rules' names.
const (
	ReleaseOrder  = "release-order"
	DutyCovered   = "duty-covered"
	NoRerouteRace = "no-reroute-race"
	HoldResolved  = "hold-resolved"
)

// RuleNames lists the rules in Rules.
var RuleNames = []string{ReleaseOrder, DutyCovered, NoRerouteRace, HoldResolved}

// ReleaseOrderRules is a rules file with the one rule that other systems are compared on.
const ReleaseOrderRules = `entity: parcel
ends: [delivered]
rules:
  - name: release-order
    when: released
    require: cleared -> paid
`

// Rules is the workload's default rules file.
const Rules = ReleaseOrderRules + `  - name: duty-covered
    when: released[attrs.route == "import"]
    require: cleared as c -> paid as p
    where: p.amount >= c.duty
  - name: no-reroute-race
    never: rerouted || loaded
  - name: hold-resolved
    when: held
    expect: released
    within: 24h
`

// Type is an event's type.
type Type uint8

// The event types.
const (
	Created Type = iota
	Scanned
	Held
	Screened
	Cleared
	Paid
	Released
	Rerouted
	Loaded
	Delivered
)

var typeNames = [...]string{"created", "scanned", "held", "screened", "cleared", "paid", "released", "rerouted", "loaded", "delivered"}

func (t Type) String() string { return typeNames[t] }

// Flaw is a violation planted in a parcel.
type Flaw uint8

// The flaws. Missing, Reversed and Concurrent break release-order.
const (
	None       Flaw = iota
	Missing         // never cleared, or never paid
	Reversed        // paid, then cleared
	Concurrent      // cleared and then paid by the clock, but neither follows the other
	Underpaid       // breaks duty-covered
	Raced           // breaks no-reroute-race
)
