"""Scans a parcel after a token, and prints the next token."""

import sys

import rove

parcel, token = sys.argv[1:]
client = rove.Client("depot")
with client.flow(token):
    client.emit("parcel", parcel, "scanned")
    print(client.export())
client.close()
