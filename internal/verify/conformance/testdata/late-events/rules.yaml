# An event after the end is checked against the key's whole past.
entity: order
ends: [closed]
rules:
  - name: paid-first
    when: shipped
    require: placed -> paid
  - name: closed-once
    never: closed, closed
