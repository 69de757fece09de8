entity: parcel
ends: [released]
rules:
  - name: release-order
    when: released
    require: cleared -> paid
