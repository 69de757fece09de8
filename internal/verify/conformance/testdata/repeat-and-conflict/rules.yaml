# An event is a repeat if its values are the same, however they are spelled.
entity: order
ends: [closed]
rules:
  - name: paid-first
    when: shipped
    require: placed -> paid
  - name: paid-once
    never: paid, paid
