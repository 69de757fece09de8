# A rule sees one key. These are the order's, which gets a copy of each of its parcels' events.
entity: order
ends: [closed]
rules:
  - name: paid-before-loading
    when: loaded
    require: captured
  - name: all-parcels-arrived
    when: closed
    forbid: packed as p -> not arrived[attrs.parcel == p.parcel]
  - name: refund-cap
    when: refunded
    assert: sum("refunded", attrs.cents) <= sum("captured", attrs.cents)
---
entity: parcel
ends: [arrived]
rules:
  - name: stays-in-its-container
    when: arrived as a
    require: packed -> loaded as l
    where: l.container == a.container
---
entity: container
rules:
  - name: not-after-sealing
    when: loaded
    forbid: sealed
