entity: parcel
rules:
  - name: release-order
    when: released
    require: cleared -> paid -> scanned
