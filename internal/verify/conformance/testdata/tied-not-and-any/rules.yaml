# The guard of a "not" term may read bound names, and "*" is any event but a silent join.
entity: order
rules:
  - name: released
    when: shipped
    forbid: hold as h -> not release[attrs.id == h.id]
  - name: straight
    when: shipped
    require: packed -> not *
