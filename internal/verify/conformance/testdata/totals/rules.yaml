# Totals range over the trigger and its past, and are exact.
entity: order
rules:
  - name: cap
    when: refunded
    assert: sum("refunded", attrs.amount) <= sum("captured", attrs.amount)
  - name: tries
    when: attempt as a
    assert: count("attempt", attrs.card == a.card) <= 2
