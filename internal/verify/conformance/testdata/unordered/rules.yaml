# A forbidden event that nothing links to the trigger is reported once for each key.
entity: order
rules:
  - name: open
    when: shipped
    forbid: cancelled
  - name: quiet
    when: shipped
    forbid: cancelled
    unordered: ignore
