# The recorded order decides, not the order of arrival.
entity: order
ends: [closed]
rules:
  - name: paid-first
    when: shipped
    require: placed -> paid
