# One rule of each kind. parcel.test.yaml shows what they mean.
entity: parcel
ends: [delivered, returned]
rules:
  - name: release-order
    when: released
    require: cleared -> paid

  - name: duty-covered
    when: released[attrs.route == "import"]
    require: cleared as c -> paid as p
    where: p.amount >= c.duty

  - name: not-seized
    when: (released | loaded)
    forbid: seized -> not freed

  - name: one-delivery
    never: delivered, delivered

  - name: no-reroute-race
    never: rerouted || loaded

  - name: hold-resolved
    when: held
    expect: released
    within: 10m
