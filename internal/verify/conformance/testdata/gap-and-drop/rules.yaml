# A missing or dropped event, or an answer that never comes, is no violation.
entity: order
ends: [closed]
rules:
  - name: paid-first
    when: shipped
    require: placed -> paid
  - name: answered
    when: asked
    expect: answered
    within: 1h
