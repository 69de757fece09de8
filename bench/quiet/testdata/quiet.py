import sys

import rove

client = rove.Client("quiet")
for line in sys.stdin:
    if key := line.strip():
        with client.flow():
            client.emit("parcel", key, "scanned", depot="north", grams=7)
client.close()
print(client.stats().acked)
