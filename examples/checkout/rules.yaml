entity: order
rules:
  - name: full-amount
    when: captured as c
    require: placed as p
    where: c.cents == p.cents
  - name: paid-before-submitted
    when: submitted
    require: captured
  - name: submitted-first
    when: shipped
    require: submitted -> reserved
  - name: reserved-once
    never: reserved -> reserved
  - name: ship-order
    when: shipped
    require: placed -> captured -> reserved
  - name: not-held
    when: shipped
    forbid: held
  - name: ships-in-time
    when: placed
    expect: shipped
    within: 10m
