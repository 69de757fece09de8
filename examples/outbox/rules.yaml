entity: order
rules:
  - name: paid-first
    when: shipped
    require: placed -> paid
  - name: paid-once
    never: paid, paid
