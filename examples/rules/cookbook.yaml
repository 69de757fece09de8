# Twelve rules to copy from. cookbook.test.yaml shows what each passes and what it reports.
entity: order
ends: [closed]
rules:
  # Steps in order, with nothing that undoes them.
  - name: paid-before-shipping
    when: shipped
    require: placed -> paid -> not cancelled

  # At most once for each value.
  - name: one-charge
    never: charged as first, charged as second
    where: first.invoice == second.invoice

  # One total bounds another.
  - name: refund-cap
    when: refunded
    assert: sum("refunded", attrs.cents) <= sum("paid", attrs.cents)

  # All the parts by a deadline, though no event says that the last has come.
  - name: all-boxes
    when: confirmed as c
    until: distinct("packed", attrs.box) >= c.boxes
    within: 2d

  # A deadline that each trigger states for itself.
  - name: promise-kept
    when: promised as p
    expect: delivered
    within: {expr: timestamp(p.due) - timestamp(p.time), max: 30d}

  # A lost context is a warning, and only a step that is absent or too late is a violation.
  - name: approved-discount
    when: discounted
    require: approved
    unlinked: {wait: 5s}
---
entity: payment
ends: [archived]
rules:
  # Two records that no context links. Add the same rule the other way round to find settlements with no booking.
  - name: reconciled
    when: booked as b
    expect: settled as s
    where: s.cents == b.cents
    order: any
    within: 1d

  # Instalments add up in time.
  - name: paid-in-full
    when: invoiced as i
    until: 'sum("received", attrs.cents > 0 ? attrs.cents : 0) >= i.cents'
    within: 30d
---
entity: account
starts: [opened, imported]
ends: [closed]
rules:
  # Two different people. With "starts", an account that is older than its record raises no false alarm.
  - name: four-eyes
    when: limit_raised
    require: signed as first, signed as second
    where: first.user != second.user

  # A deadline that applies only after a certain past.
  - name: flagged-transfers
    when: transfer as t
    given: flagged -> not cleared
    expect: reviewed as r
    where: r.id == t.id
    within: 2d

  # Few different values in a short time.
  - name: few-countries
    when: used
    assert: distinct("used", attrs.country) <= 2
    window: {last: 1h, by: timestamp(attrs.time)}

  # A count that starts again at each marker.
  - name: three-tries
    when: login_failed
    assert: count("login_failed") <= 3
    since: (logged_in | unlocked)
