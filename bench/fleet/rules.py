"""Prints a rules file of 3,000 rules that includes those of the Kestrel and the sleeping workload.

Sixty more rules are about parcels, and the rest about other entities. No workload triggers any of these.
"""

import subprocess
import sys

TOTAL, OF_PARCELS, OF_AN_ENTITY = 3000, 60, 10
FORMS = (
    "when: done{n}, require: checked{n} -> approved{n}",
    "when: asked{n}, expect: answered{n}, within: 1h",
    "never: opened{n} || closed{n}",
    "when: charged{n} as c, require: quoted{n} as q, where: c.amount <= q.amount",
)


def rules(count: int) -> str:
    return "".join(f"  - {{name: rule{n}, {FORMS[n % len(FORMS)].format(n=n)}}}\n" for n in range(count))


def workload(rove: str, name: str) -> str:
    return subprocess.check_output([rove, "load", "--workload", name, "--print-rules"], text=True)


def main(rove: str) -> None:
    text = workload(rove, "kestrel") + rules(OF_PARCELS) + "---\n" + workload(rove, "sleeping")
    left = TOTAL - text.count("name:")
    for first in range(0, left, OF_AN_ENTITY):
        text += f"---\nentity: other{first}\nrules:\n" + rules(min(OF_AN_ENTITY, left - first))
    print(text, end="")


if __name__ == "__main__":
    main(sys.argv[1])
