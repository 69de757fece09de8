# What a put for existing keys must keep

## The problem

Testers found seven bugs in one place. An adoption carried facts and open instances over, but each thing that was added to a monitor later had to remember the adoption by itself: doubt, its wait, the stamps of counted events, and late answers. The random test of puts had none of those.

The invariant is now that **after an adoption each wait follows the new rules, and each debt has an heir or belongs to the key.** Three random tests in `engine/monitor/puts_property_test.go` hold it. The simplest says that a put of the same rules changes no verdict, time or resolution. They first failed at seeds 162, 1 and 87.

## Who answers for a settled verdict once its rule is gone

| option | why not |
|---|---|
| Mark the key at the put. | Every key with a settled verdict would be inconclusive after a change of a threshold. |
| One flag: any event beside a settled root marks the key. | It needs no new record, but it marks for every parallel flow, whatever its type, and for doubts that settle after the put. |
| Keep the old rule alive, with no verdicts. | It is exact, but a state would be read by several versions of the rules, none of which could be freed. |
| **Keep the facts and the sought types.** | Chosen. It is one record for a key however many puts come, and an event of another type costs one look at a short list. It needs format 7. |

## What stays as it was

A key that can't take new rules, because it would rewrite over 4 MiB, also keeps its old `settle`.
