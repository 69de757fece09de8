# Run with: rove rules test examples/rules
tests:
  - name: a second parcel ships after the cancellation
    entity: order
    events:
      - {source: shop, type: placed}
      - {source: bank, type: paid, after: placed}
      - {source: depot, type: shipped, as: first, after: paid}
      - {source: shop, type: cancelled, after: first}
      - {source: depot, type: shipped, as: second, after: cancelled}
    expect: {paid-before-shipping: {first: satisfied, second: violated}}

  - name: two invoices are charged once each
    entity: order
    events:
      - {source: a, type: charged, attrs: {invoice: 1}}
      - {source: b, type: charged, attrs: {invoice: 2}}
    expect: {one-charge: none}

  - name: a retry charges again
    entity: order
    events:
      - {source: a, type: charged, attrs: {invoice: 1}}
      - {source: b, type: charged, attrs: {invoice: 1}}
    expect: {one-charge: violated}

  - name: the second refund is too much
    entity: order
    events:
      - {source: bank, type: paid, attrs: {cents: 100}}
      - {source: bank, type: refunded, as: first, attrs: {cents: 60}}
      - {source: bank, type: refunded, as: second, attrs: {cents: 60}}
    expect: {refund-cap: {first: satisfied, second: violated}}

  - name: two depots pack a box each
    entity: order
    events:
      - {source: shop, type: confirmed, attrs: {boxes: 2}}
      - {source: north, type: packed, after: confirmed, attrs: {box: 1}}
      - {source: south, type: packed, after: confirmed, attrs: {box: 2}}
    expect: {all-boxes: satisfied}

  - name: one box is packed twice, and the other too late
    entity: order
    events:
      - {source: shop, type: confirmed, time: 2026-03-02T09:00:00Z, attrs: {boxes: 2}}
      - {source: north, type: packed, after: confirmed, attrs: {box: 1}}
      - {source: north, type: packed, attrs: {box: 1}}
      - {source: south, type: packed, after: confirmed, time: 2026-03-04T09:00:01Z, attrs: {box: 2}}
    expect: {all-boxes: overdue}

  - name: the delivery keeps only the second promise
    entity: order
    events:
      - {source: shop, type: promised, as: first, time: 2026-03-02T09:00:00Z, attrs: {time: "2026-03-02T09:00:00Z", due: "2026-03-02T12:00:00Z"}}
      - {source: shop, type: promised, as: second, time: 2026-03-02T11:00:00Z, attrs: {time: "2026-03-02T11:00:00Z", due: "2026-03-02T18:00:00Z"}}
      - {source: shop, type: promised, as: vague}
      - {source: van, type: delivered, after: vague, time: 2026-03-02T15:00:00Z}
    expect: {promise-kept: {first: overdue, second: satisfied, vague: rule_error}}

  - name: a queue loses the context of the approval
    entity: order
    events:
      - {source: manager, type: approved}
      - {source: shop, type: discounted}
    expect: {approved-discount: unordered}

  - name: the approval follows the discount
    entity: order
    events:
      - {source: shop, type: discounted}
      - {source: manager, type: approved, after: discounted}
    expect: {approved-discount: violated}

  - name: the bank settles one of two bookings, before it is booked
    entity: payment
    events:
      - {source: bank, type: settled, time: 2026-03-02T08:00:00Z, attrs: {cents: 500}}
      - {source: ledger, type: booked, as: first, time: 2026-03-02T09:00:00Z, attrs: {cents: 500}}
      - {source: ledger, type: booked, as: second, time: 2026-03-02T09:00:00Z, attrs: {cents: 20}}
    expect: {reconciled: {first: satisfied, second: overdue}}

  - name: a settlement of last month does not count
    entity: payment
    events:
      - {source: bank, type: settled, time: 2026-02-02T09:00:00Z, attrs: {cents: 500}}
      - {source: ledger, type: booked, time: 2026-03-02T09:00:00Z, attrs: {cents: 500}}
    expect: {reconciled: overdue}

  - name: two instalments cover the first invoice
    entity: payment
    events:
      - {source: ledger, type: invoiced, as: first, attrs: {cents: 100}}
      - {source: ledger, type: received, attrs: {cents: 70}}
      - {source: ledger, type: invoiced, as: second, attrs: {cents: 100}}
      - {source: ledger, type: received, attrs: {cents: 30}}
    expect: {paid-in-full: {first: satisfied, second: overdue}}

  - name: one person signs twice
    entity: account
    events:
      - {source: office, type: opened}
      - {source: office, type: signed, attrs: {user: 7}}
      - {source: office, type: signed, attrs: {user: 7}}
      - {source: office, type: limit_raised}
    expect: {four-eyes: violated}

  - name: the record begins after the first signature
    entity: account
    events:
      - {source: office, type: signed, attrs: {user: 7}}
      - {source: office, type: limit_raised, as: first}
      - {source: office, type: signed, attrs: {user: 8}}
      - {source: office, type: limit_raised, as: second}
    expect: {four-eyes: {first: no_start, second: satisfied}}

  - name: only transfers under a flag need a review
    entity: account
    events:
      - {source: bank, type: opened}
      - {source: bank, type: transfer, as: before, attrs: {id: 1}}
      - {source: bank, type: flagged}
      - {source: bank, type: transfer, as: checked, attrs: {id: 2}}
      - {source: bank, type: transfer, as: forgotten, attrs: {id: 3}}
      - {source: risk, type: reviewed, after: forgotten, attrs: {id: 2}}
      - {source: bank, type: cleared}
      - {source: bank, type: transfer, as: afterwards, attrs: {id: 4}}
    expect: {flagged-transfers: {before: none, checked: satisfied, forgotten: overdue, afterwards: none}}

  - name: a third country within the hour
    entity: account
    events:
      - {source: cards, type: opened}
      - {source: cards, type: used, attrs: {country: FR, time: "2026-03-02T09:00:00Z"}}
      - {source: cards, type: used, attrs: {country: BE, time: "2026-03-02T09:50:00Z"}}
      - {source: cards, type: used, as: third, attrs: {country: NL, time: "2026-03-02T10:30:00Z"}}
      - {source: cards, type: used, as: fourth, attrs: {country: BR, time: "2026-03-02T10:40:00Z"}}
    expect: {few-countries: {third: satisfied, fourth: violated}}

  - name: a fourth failure in a row
    entity: account
    events:
      - {source: gate, type: opened}
      - {source: gate, type: login_failed}
      - {source: gate, type: login_failed}
      - {source: gate, type: login_failed}
      - {source: gate, type: login_failed, as: fourth}
      - {source: gate, type: unlocked}
      - {source: gate, type: login_failed, as: fifth}
    expect: {three-tries: {fourth: violated, fifth: satisfied}}
