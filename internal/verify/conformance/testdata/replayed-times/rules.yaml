# Between replayed events, "within" is also measured by their own times.
entity: order
rules:
  - name: soon
    when: placed
    expect: paid
    within: 4s
