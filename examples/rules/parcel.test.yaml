# Run with: rove rules test examples/rules
tests:
  - name: a good import
    events:
      - {source: customs, type: cleared, attrs: {duty: 12}}
      - {source: payments, type: paid, after: cleared, attrs: {amount: 12.50}}
      - {source: depot, type: released, after: paid, attrs: {route: import}}
      - {source: van, type: delivered, after: released}
    expect:
      release-order: satisfied
      duty-covered: satisfied
      one-delivery: none

  - name: the release races with the payment
    events:
      - {source: customs, type: cleared}
      - {source: payments, type: paid, after: cleared}
      - {source: depot, type: released, after: cleared, attrs: {route: domestic}}
    expect:
      release-order: violated
      duty-covered: none

  - name: too little duty
    events:
      - {source: customs, type: cleared, attrs: {duty: 12}}
      - {source: payments, type: paid, after: cleared, attrs: {amount: 11.99}}
      - {source: depot, type: released, after: paid, attrs: {route: import}}
    expect:
      duty-covered: violated

  - name: loaded while seized, and again once freed
    events:
      - {source: customs, type: seized}
      - {source: depot, type: loaded, as: too-soon, after: seized}
      - {source: customs, type: freed}
      - {source: depot, type: loaded, as: later, after: freed}
    expect:
      not-seized: {too-soon: violated, later: satisfied}

  - name: two vans deliver
    events:
      - {source: van-1, type: delivered}
      - {source: van-2, type: delivered}
    expect:
      one-delivery: violated

  - name: rerouted while being loaded
    events:
      - {source: planner, type: rerouted}
      - {source: depot, type: loaded}
    expect:
      no-reroute-race: violated

  - name: a hold that nobody ends
    events:
      - {source: depot, type: held}
    expect:
      hold-resolved: overdue

  - name: a lost payment event is no violation
    events:
      - {source: customs, type: cleared}
      - {source: payments, type: paid, after: cleared, lost: true}
      - {source: depot, type: released, after: paid, attrs: {route: domestic}}
    expect:
      release-order: missing_event
      not-seized: missing_event
      "*": missing_event
